#!/usr/bin/env python3
"""A user who may read '*' but is denied 'salaries' reads it after a restore, as tarn_recovered_<id>.

The denial is in the backup file, and the topic is newer. With --control the topic is in the file too.
"""
import sys; sys.dont_write_bytecode = True
from lab import *


def scene(lab):
    folder = lab.dir + "/cluster"
    env = {name: value for name, value in ENV.items() if not name.startswith("TARN_")}
    admin = lambda *args, **options: tarn(*args, "--cluster", folder, env=env, **options)[1]
    bob = lambda topic: tarn("consume", topic, "--exit", "--cluster", folder, "--user", "bob", env={**env, "TARN_PASSWORD": "bobs-password"}, check=False, timeout=20)

    def up(*flags):
        node = Node(lab, "up")
        node.process = subprocess.Popen([TARN, "up", "--dir", folder, "--secure", "--no-sql", "--store-profile", "none", "--port-base", "22600", *flags],
                                        env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        admin("status", "--wait", "60s")
        return node

    cluster = up()
    if CONTROL:
        admin("topic", "create", "salaries")
    admin("user", "set", "bob", stdin="bobs-password\n")
    admin("acl", "allow", "bob", "read", "--topic", "*")
    admin("acl", "deny", "bob", "read", "--topic", "salaries")
    admin("backup", "--to", lab.dir + "/file")
    objects = lambda prefix: [f"{parent}/{name}" for parent, _, names in os.walk(folder + "/store-0/objects")
                              for name in names if urllib.parse.unquote(name).startswith(prefix)]
    if not CONTROL:
        admin("topic", "create", "salaries")
    admin("produce", "salaries", "the-secret")
    time.sleep(18)
    if bob("salaries")[0] == 0:
        raise Unplayable("the denial does not hold")
    stop(cluster)
    shutil.rmtree(folder + "/catalog-0")
    for path in objects("backups/"):
        os.remove(path)

    cluster = up("--brokers", "0", "--compactors", "0")
    info = json.load(open(folder + "/cluster.json"))
    s3, security = info["s3"], info["security"]
    flags = ["--catalog", ",".join(info["catalog"]), "--s3-endpoint", s3["endpoint"], "--s3-ca", security["ca"],
             "--catalog-cert", security["node_cert"], "--catalog-key", security["node_key"], "--catalog-ca", security["ca"]]
    keys = {**env, "TARN_S3_ACCESS_KEY": s3["access_key"], "TARN_S3_SECRET_KEY": s3["secret_key"]}
    account = tarn("restore", "--quiet-for", "2s", "--from", lab.dir + "/file", *flags, env=keys)[1]
    tarn("restore", "--accept", account.split()[-1], *flags, env=keys)
    stop(cluster)

    cluster = up()
    topics = [line.split()[0] for line in admin("topic", "list").splitlines()[1:]]
    leaks = [topic for topic in topics if "salvage" not in topic and "the-secret" in bob(topic)[1]]
    say("topics:", topics, "; bob reads the secret in:", leaks)
    stop(cluster)
    return [f"bob reads a denied topic's event in {leaks}"] if leaks else []


play(scene)
