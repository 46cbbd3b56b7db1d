"""Just enough of Protocol Buffers to speak docs/protocol.md. A message is a dict by field."""

HELLO, FEED = 1, 6
OPEN, BATCH, LEADERSHIP, RECEIPT, NOTICE = 1, 2, 3, 4, 5
PURPOSE_FEED = 2


class Fixed64(int):
    pass


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def packed_signed(numbers):
    return b"".join(varint(2 * n if n >= 0 else -2 * n - 1) for n in numbers)


def encode(message):
    out = b""
    for field, value in message.items():
        if isinstance(value, Fixed64):
            out += varint(field << 3 | 1) + value.to_bytes(8, "little")
        elif isinstance(value, int):
            out += varint(field << 3) + varint(value)
        else:
            body = encode(value) if isinstance(value, dict) else value
            out += varint(field << 3 | 2) + varint(len(body)) + body
    return out


def _read_varint(data, at):
    number = shift = 0
    while data[at] & 128:
        number |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
    return number | data[at] << shift, at + 1


def fields(data):
    """Each (field, value) in order. Nested messages stay bytes."""
    at = 0
    while at < len(data):
        key, at = _read_varint(data, at)
        if key & 7 == 0:
            value, at = _read_varint(data, at)
        else:
            size, at = _read_varint(data, at) if key & 7 == 2 else ({1: 8, 5: 4}[key & 7], at)
            value, at = data[at:at + size], at + size
        yield key >> 3, value


def frame(message):
    body = encode(message) if isinstance(message, dict) else message
    return len(body).to_bytes(4, "little") + body


async def receive(reader):
    size = int.from_bytes(await reader.readexactly(4), "little")
    return dict(fields(await reader.readexactly(size)))


def hello(target, purpose, token_key, protocol=1):
    token = target.credential(token_key).encode()
    fields = {1: protocol, 2: target.id.encode(), 3: b"recorder", 4: purpose, 5: token}
    fields[250] = 2  # The rules of steps that it knows. With fewer it is given no records.
    return frame({HELLO: fields})
