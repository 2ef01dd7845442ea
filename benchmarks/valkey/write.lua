-- Applies a writer's operations, adds their changes to the streams, and returns the generation.
-- ARGV has the retention in microseconds, and then the topic, key, value and expected value of each operation.
-- An empty value deletes the key, and an empty expected value is no condition.
local time = redis.call('TIME')
local now = time[1] * 1000000 + time[2]
local generation = string.format('%d', math.max(now, (redis.call('GET', 'generation') or 0) + 1))
redis.call('SET', 'generation', generation)

local changes = {[''] = {}}
for index = 2, #ARGV, 4 do
  local topic, key, value, expected = ARGV[index], ARGV[index + 1], ARGV[index + 2], ARGV[index + 3]
  local records = 'records:' .. topic
  local old = redis.call('HGET', records, key) or ''
  if old ~= value and (expected == '' or expected == old) then
    if value == '' then redis.call('HDEL', records, key) else redis.call('HSET', records, key, value) end
    table.insert(changes[''], struct.pack('<I4c0I4c0I4c0', #key, key, #value, value, #old, old))
    if topic ~= '' then
      -- The consumers of a topic need no old values, but must tell an update from an insert.
      old = string.sub(old, 1, 1)
      changes[topic] = changes[topic] or {}
      table.insert(changes[topic], struct.pack('<I4c0I4c0I4c0', #key, key, #value, value, #old, old))
    end
  end
end

local oldest = string.format('%d', now - ARGV[1])
for topic, packed in pairs(changes) do
  redis.call('XADD', 'changes:' .. topic, 'MINID', '~', oldest, generation .. '-0', 'packed', table.concat(packed))
end
return generation
