CREATE TEMPORARY MACRO murmur2_times(h) AS h * 1540483477 % 4294967296;
CREATE TEMPORARY MACRO murmur2_fold(h, bits) AS xor(h, h >> bits);
CREATE TEMPORARY MACRO murmur2_word(hex, start) AS
  ('0x0' || substr(hex, start + 6, 2) || substr(hex, start + 4, 2) || substr(hex, start + 2, 2) || substr(hex, start, 2))::BIGINT;
CREATE TEMPORARY MACRO murmur2(hex) AS murmur2_fold(murmur2_times(murmur2_fold(list_reduce(
  range(1, length(hex), 8),
  lambda h, i: CASE WHEN i + 7 <= length(hex)
    THEN xor(murmur2_times(h), murmur2_times(murmur2_fold(murmur2_times(murmur2_word(hex, i)), 24)))
    ELSE murmur2_times(xor(h, murmur2_word(hex, i))) END,
  xor(2538058380, length(hex) // 2)), 13)), 15);
CREATE TEMPORARY MACRO kafka_partition(key, partitions) AS (murmur2(hex(key)) % 2147483648 % partitions)::INTEGER;
