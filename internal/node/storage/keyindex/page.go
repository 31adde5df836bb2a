package keyindex

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A page holds ascending records and ends with a checksum. Before that it has:
//
//   - the record count in two bytes, the Rice parameter, the width of a value, and the first record's high word;
//   - a little-endian bit stream with, for each record, the Rice code of its high word's increase, and its packed value;
//   - zeros, and then the last tailSize bytes of each key.
//
// So a record costs the bits that its position does not imply. The pages of store formats 2 and 3 hold plain records.
const (
	pageSize, pagePayloadSize = 4096, pageSize - crc32.Size
	pageHeaderSize, tailSize  = 12, 9
	maxRecordsPerPage         = 288 // Random keys fill a page before that.
	plainRecordsPerPage       = pagePayloadSize / RecordSize

	// maxFieldWidth is the number of bits that one load gives at any bit offset.
	maxFieldWidth = 56
	// verbatimFlag marks a packed value that is not a shortest uvarint.
	verbatimFlag = 1 << 51
	valueMask    = 1<<56 - 1
)

// packValue returns the number that the value in low encodes as a uvarint, or else its bits and verbatimFlag.
func packValue(low uint64) (packed uint64) {
	for i := range low >> 48 & 7 {
		packed |= low >> (40 - 8*i) & 0x7f << (7 * i)
	}
	if unpackValue(packed) != low&valueMask {
		return verbatimFlag | low&valueMask
	}
	return packed
}

func unpackValue(packed uint64) (low uint64) {
	if packed >= verbatimFlag {
		return packed - verbatimFlag
	}
	shift := uint(40)
	for ; packed >= 0x80; packed, shift = packed>>7, shift-8 {
		low += 1<<48 | (packed&0x7f|0x80)<<shift
	}
	return low + (1<<48 | packed<<shift)
}

// A bitStream is a position in a page. The page's tails keep its loads and stores in bounds.
type bitStream struct {
	page   *[pageSize]byte
	offset uint
}

func (s *bitStream) peekBits() uint64 {
	return binary.LittleEndian.Uint64(s.page[min(s.offset/8, pageSize-8):]) >> (s.offset % 8)
}

func (s *bitStream) readBits(width uint) uint64 {
	value := s.peekBits() & (1<<width - 1)
	s.offset += width
	return value
}

// readUnary returns the number of zeros before the next one, or before the page's end.
func (s *bitStream) readUnary() uint64 {
	start := s.offset
	for s.peekBits() == 0 && s.offset < 8*pageSize {
		s.offset += maxFieldWidth
	}
	s.offset += uint(bits.TrailingZeros64(s.peekBits())) + 1
	return uint64(s.offset - start - 1)
}

// writeBits requires zeros from the position on.
func (s *bitStream) writeBits(value uint64, width uint) {
	word := s.page[s.offset/8:]
	binary.LittleEndian.PutUint64(word, uint64(word[0])|value<<(s.offset%8))
	s.offset += width
}

// encodePage stores the first records in a zeroed page, and returns their count. records must not be empty.
func encodePage(page *[pageSize]byte, records []Record) (count int) {
	records = records[:min(len(records), maxRecordsPerPage)]
	var values [maxRecordsPerPage]uint64
	var allValues uint64
	for i, record := range records {
		values[i] = packValue(record.low)
		allValues |= values[i]
	}
	previous := records[0].high
	riceWidth := uint(bits.Len64((records[len(records)-1].high - previous) / uint64(len(records)) / 2))
	valueWidth := uint(bits.Len64(allValues))
	for stream := (bitStream{page, 8 * pageHeaderSize}); count < len(records); count++ {
		increase := records[count].high - previous
		if stream.offset += uint(increase >> riceWidth); stream.offset+1+riceWidth+valueWidth > uint(8*(pagePayloadSize-(count+1)*tailSize)) {
			break
		}
		stream.writeBits(increase&(1<<riceWidth-1)<<1|1, riceWidth+1)
		stream.writeBits(values[count], valueWidth)
		previous = records[count].high
	}
	binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint16(page[:0], uint16(count)), byte(riceWidth), byte(valueWidth)), records[0].high)
	tails := page[:pagePayloadSize-count*tailSize]
	for _, record := range records[:count] {
		tails = append(binary.BigEndian.AppendUint64(tails, record.middle), byte(record.low>>56))
	}
	return count
}

func readFirstHighWord(page *[pageSize]byte) uint64 { return binary.BigEndian.Uint64(page[4:]) }

// decodePage appends the page's records to records, from the first whose high word is at least minHigh to the first whose
// high word exceeds maxHigh.
func decodePage(records []Record, page *[pageSize]byte, minHigh, maxHigh uint64) []Record {
	count, riceWidth, valueWidth := min(int(binary.BigEndian.Uint16(page[:])), maxRecordsPerPage), uint(page[2]), uint(page[3])
	stream, high := bitStream{page, 8 * pageHeaderSize}, readFirstHighWord(page)
	for tails := page[pagePayloadSize-count*tailSize : pagePayloadSize]; len(tails) >= tailSize; tails = tails[tailSize:] {
		if high += stream.readUnary()<<riceWidth | stream.readBits(riceWidth); high < minHigh {
			stream.offset += valueWidth
			continue
		}
		records = append(records, Record{high, binary.BigEndian.Uint64(tails), uint64(tails[8])<<56 | unpackValue(stream.readBits(valueWidth))})
		if high > maxHigh {
			break
		}
	}
	return records
}
