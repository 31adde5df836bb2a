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

// peekBits returns at least maxFieldWidth bits from a bit offset on. The page's tails keep that load in bounds.
func peekBits(page *[pageSize]byte, offset uint) uint64 {
	return binary.LittleEndian.Uint64(page[min(offset/8, pageSize-8):]) >> (offset % 8)
}

// writeBits requires zeros from offset on.
func writeBits(page *[pageSize]byte, offset uint, value uint64) {
	word := (*[8]byte)(page[offset/8:])
	binary.LittleEndian.PutUint64(word[:], uint64(word[0])|value<<(offset%8))
}

// encodePage stores the first records in a zeroed page, and returns their count. records must not be empty.
func encodePage(page *[pageSize]byte, records []Record) (count int) {
	records = records[:min(len(records), maxRecordsPerPage)]
	var allValues uint64
	for i := range records {
		allValues |= records[i].low
	}
	previous := records[0].high
	riceWidth := uint(bits.Len64((records[len(records)-1].high-previous)/uint64(len(records))/2)) % 64
	valueWidth, riceMask := uint(bits.Len64(allValues&valueMask)), uint64(1)<<riceWidth-1
	// tailsOffset is where the tails would start after one more record.
	for offset, tailsOffset := uint(8*pageHeaderSize), uint(8*(pagePayloadSize-tailSize)); count < len(records); count++ {
		record := &records[count]
		increase := record.high - previous
		if offset += uint(increase >> riceWidth); offset+1+riceWidth+valueWidth > tailsOffset {
			break
		}
		writeBits(page, offset, increase&riceMask<<1|1)
		writeBits(page, offset+1+riceWidth, record.low&valueMask)
		previous, offset, tailsOffset = record.high, offset+1+riceWidth+valueWidth, tailsOffset-8*tailSize
	}
	binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint16(page[:0], uint16(count)), byte(riceWidth), byte(valueWidth)), records[0].high)
	tails := page[pagePayloadSize-count*tailSize:]
	for i := range records[:count] {
		tail := (*[tailSize]byte)(tails[i*tailSize:])
		binary.BigEndian.PutUint64(tail[:], records[i].middle)
		tail[8] = byte(records[i].low >> 56)
	}
	return count
}

func readFirstHighWord(page *[pageSize]byte) uint64 { return binary.BigEndian.Uint64(page[4:]) }

// decodePage appends the page's records to records, from the first whose high word is at least minHigh to the first whose
// high word exceeds maxHigh.
func decodePage(records []Record, page *[pageSize]byte, minHigh, maxHigh uint64) []Record {
	count, riceWidth, valueWidth := min(int(binary.BigEndian.Uint16(page[:])), maxRecordsPerPage), uint(page[2])%64, uint(page[3])%64
	riceMask, packedMask := uint64(1)<<riceWidth-1, (uint64(1)<<valueWidth-1)&valueMask
	offset, high := uint(8*pageHeaderSize), readFirstHighWord(page)
	for tails := page[pagePayloadSize-count*tailSize : pagePayloadSize]; len(tails) >= tailSize; tails = tails[tailSize:] {
		start, word := offset, peekBits(page, offset)
		for ; word == 0 && offset < 8*pageSize; word = peekBits(page, offset) {
			offset += maxFieldWidth
		}
		offset += uint(bits.TrailingZeros64(word)) + 1
		high += uint64(offset-start-1)<<riceWidth | peekBits(page, offset)&riceMask
		if offset += riceWidth + valueWidth; high < minHigh {
			continue
		}
		records = append(records, Record{high, binary.BigEndian.Uint64(tails), uint64(tails[8])<<56 | peekBits(page, offset-valueWidth)&packedMask})
		if high > maxHigh {
			break
		}
	}
	return records
}
