"""Sets up a moto server as docs/operate/object-store.md says, and then has it check signatures and policies.

Prints the keys of a user that has the nodes' policy, as JSON.
"""
import json
import pathlib
import sys
import urllib.request

import boto3

url, policies = sys.argv[1], pathlib.Path(sys.argv[2])
iam = boto3.client("iam", endpoint_url=url, region_name="us-east-1", aws_access_key_id="any", aws_secret_access_key="any")
account = "123456789012"


def policy(name):
    document = json.loads((policies / name).read_text().replace("BUCKET", "tarn").replace("ACCOUNT", account))
    # S3 judges a bulk delete by each object's name, and moto by the bucket's.
    if any("s3:DeleteObject" in statement["Action"] for statement in document["Statement"]):
        document["Statement"].append({"Effect": "Allow", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::tarn"})
    return json.dumps(document)


def allow(**statement):
    return json.dumps({"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "sts:AssumeRole", **statement}]})


for role in "node", "reader":
    iam.create_role(RoleName=f"tarn-{role}", AssumeRolePolicyDocument=allow(Principal={"AWS": "*"}))
    iam.put_role_policy(RoleName=f"tarn-{role}", PolicyName="tarn", PolicyDocument=policy(f"{role}-policy.json"))

users = {}
for user, document in ("node", policy("node-policy.json")), ("person", allow(Resource="*")):
    iam.create_user(UserName=user)
    iam.put_user_policy(UserName=user, PolicyName="tarn", PolicyDocument=document)
    key = iam.create_access_key(UserName=user)["AccessKey"]
    users[user] = {"AccessKey": key["AccessKeyId"], "SecretKey": key["SecretAccessKey"]}

urllib.request.urlopen(urllib.request.Request(url + "/moto-api/reset-auth", b"0", {"Content-Type": "text/plain"}))
print(json.dumps(users))
