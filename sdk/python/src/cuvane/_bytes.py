"""Reads the fields of a binary encoding in order."""


class ByteReader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def read_bytes(self, name: str, size: int) -> bytes:
        self._offset += size
        if self._offset > len(self._data):
            raise ValueError(f"the data ends within the {name}")
        return self._data[self._offset - size : self._offset]

    def read_byte(self, name: str) -> int:
        return self.read_bytes(name, 1)[0]

    def check_end(self) -> None:
        if self._offset < len(self._data):
            raise ValueError(f"{len(self._data) - self._offset} bytes follow its end")
