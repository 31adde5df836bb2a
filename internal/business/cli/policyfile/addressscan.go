package policyfile

import (
	"fmt"
	"html"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/mr-tron/base58"
	"golang.org/x/text/width"

	"github.com/cuvane/cuvane/api"
)

const (
	// minCandidateLength is that of the longer part of a Solana address that is split once.
	minCandidateLength = 22
	maxSolanaLength    = 44
	// minPrefixLength is that of the shortest start of a Solana address that is recognized beside other text.
	minPrefixLength = 8
	baseDigitCount  = 40
	// contextLength bounds the text beside a word that is examined, because a JSON file may be one line.
	contextLength = 64
	hexDigits     = "0123456789abcdefABCDEF"
)

var (
	jsonEscape  = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|[bfnrt\\])`)
	baseAddress = regexp.MustCompile(`0[xX][[:xdigit:]]{40}`)
	// naturalWord matches a word of a language, or several in camel case, each with an optional version.
	naturalWord = regexp.MustCompile(`^([A-Z]?[a-z]{2,}(V\d)?)+$|^[A-Za-z]{0,15}[IOl][A-Za-z]{0,15}$`)
	plainWord   = regexp.MustCompile(`^([A-Z]?[a-z]+|[A-Z]+|\d+)$`)
	// nameContext matches the text around "\x00" in an XML name, a JSON key, an email address, a CAIP-10 chain and an OpenSanctions ID.
	nameContext = regexp.MustCompile(`(</?|@|\bNK-)\x00|\x00(@|=|":)|solana:\x00:`)
	// otherChainLabel matches the end of a text that names a chain whose addresses are neither Solana's nor Base's.
	otherChainLabel = regexp.MustCompile(`(?i)(^|[^a-z0-9])(xbt|btc|bitcoin( cash)?|bch|bsv|btg|ltc|litecoin|doge(coin)?|dash|zec|zcash|xvg|xmr|monero|trx|tron|` +
		`xrp|ripple|xlm|stellar|atom|cosmos|dot|polkadot|ton|ada|cardano|xtz|tezos|algo(rand)?)[^a-z0-9]*$`)
	transactionLabel = regexp.MustCompile(`(?i)(tx|txn|txid|transaction|signature|hash)([ _-]?id)?s?[^a-z0-9]*$`)
	// addressLabel matches the end of a column's header, a JSON key, an XML tag or a phrase that announces an address.
	addressLabel = regexp.MustCompile(`(?i)(address(es)?|wallets?|payees?|solana|\bsol)[^a-z]*$`)
	// proseContext matches the text around "\x00" for a word of a sentence, but not for a part of a URL, a name or encoded data.
	proseContext = regexp.MustCompile(`(^|[\s(\["'>,;:|])\x00[.:!?]?($|[\s)\]"'<,;|])`)
	base64Prefix = regexp.MustCompile(`[\w-]*$`)
	base64Suffix = regexp.MustCompile(`^[\w-]*`)
)

// A candidate is a run of ASCII letters and digits that may be an address or a damaged one.
type candidate struct {
	line int
	text string
	// before and after have up to contextLength bytes of the same line.
	before, after string
	// damage is not empty if the candidate is known to be a part of an address.
	damage string
}

// decodeLine replaces JSON escapes, XML entities and full-width characters, without adding a line.
func decodeLine(line string) string {
	if strings.Contains(line, `\`) {
		line = jsonEscape.ReplaceAllStringFunc(line, func(escape string) string {
			character, _, _, _ := strconv.UnquoteChar(escape, '"') // A surrogate gives NUL, which separates words.
			return string(max(character, ' '))
		})
	}
	return width.Fold.String(html.UnescapeString(line))
}

func isAlphanumeric(character byte) bool {
	return isLower(character) || isUpper(character) || isDigit(character)
}
func isLower(character byte) bool { return 'a' <= character && character <= 'z' }
func isUpper(character byte) bool { return 'A' <= character && character <= 'Z' }
func isDigit(character byte) bool { return '0' <= character && character <= '9' }
func isHex(word string) bool      { return strings.Trim(word, hexDigits) == "" }
func isBase58(word string) bool   { return !strings.ContainsAny(word, "0IOl") }

func cutHexPrefix(word string) (digits string, isFound bool) {
	if len(word) < 2 || !strings.EqualFold(word[:2], "0x") {
		return word, false
	}
	return word[2:], true
}

// countTransitions counts the pairs of characters that are common in base58 and rare in words.
func countTransitions(word string) (caseCount, digitCount int) {
	for index := 1; index < len(word); index++ {
		if isLower(word[index-1]) && isUpper(word[index]) {
			caseCount++
		} else if isDigit(word[index-1]) != isDigit(word[index]) {
			digitCount++
		}
	}
	return caseCount, digitCount
}

func hasRandomTransitions(word string) bool {
	caseCount, digitCount := countTransitions(word)
	return caseCount > 0 && caseCount+digitCount >= 3
}

// scanWords yields the bounds of each run of ASCII letters and digits.
func scanWords(line string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start := 0; start < len(line); start++ {
			end := start
			for end < len(line) && isAlphanumeric(line[end]) {
				end++
			}
			if end > start && !yield(start, end) {
				return
			}
			start = end
		}
	}
}

// scanCandidates yields the candidates of text, whose lines end with LF.
func scanCandidates(text string) iter.Seq[candidate] {
	return func(yield func(candidate) bool) {
		var fragments fragmentWindow
		lineNumber := 0
		for line := range strings.Lines(text) {
			lineNumber++
			line = decodeLine(line)
			previousEnd := 0
			for start, end := range scanWords(line) {
				c := candidate{line: lineNumber, text: line[start:end], before: line[max(0, start-contextLength):start], after: line[end:min(len(line), end+contextLength)]}
				fragments.addSeparator(line[previousEnd:start])
				previousEnd = end
				if c.damage = c.findDamage(); fragments.addWord(c.text) {
					c.damage = "ends an address that spaces or line breaks split"
				}
				digits, hasPrefix := cutHexPrefix(c.text)
				isCandidate := c.damage != "" || c.mayBePrefix() || len(c.text) >= minCandidateLength || hasPrefix && len(digits) >= 8 && isHex(digits[:8])
				if isCandidate && !yield(c) {
					return
				}
			}
			fragments.addSeparator(line[previousEnd:])
		}
	}
}

// findDamage recognizes the short words that remain of an abbreviated or a truncated address.
func (c candidate) findDamage() string {
	digits, hasPrefix := cutHexPrefix(c.text)
	isBasePrefix := hasPrefix && isHex(digits)
	if len(c.text) >= minCandidateLength || !isBasePrefix && !isBase58(c.text) {
		return ""
	}
	if after := strings.TrimLeft(c.after, " "); strings.HasPrefix(after, "..") || strings.HasPrefix(after, "…") {
		after = strings.TrimLeft(after, ".… ")
		tail := after[:len(after)-len(strings.TrimLeftFunc(after, func(r rune) bool { return r < utf8.RuneSelf && isAlphanumeric(byte(r)) }))]
		if isBasePrefix || min(len(c.text), len(tail)) >= 3 && isBase58(tail) || len(c.text) >= 4 && !plainWord.MatchString(c.text) {
			return "starts an abbreviation"
		}
	}
	endsFile := c.after == "" // Any other line ends with LF.
	startsLine := strings.TrimSpace(c.before) == ""
	if endsFile || startsLine && strings.TrimSpace(c.after) == "" {
		if startsLine && (isBasePrefix || endsFile) || len(c.text) >= 6 && hasRandomTransitions(c.text) {
			return "may be a truncated address"
		}
	}
	return ""
}

// mayBePrefix reports whether the candidate is a short word that reads like the start of a Solana address.
func (c candidate) mayBePrefix() bool {
	return len(c.text) >= minPrefixLength && len(c.text) < minCandidateLength && hasRandomTransitions(c.text) && isBase58(c.text) &&
		!naturalWord.MatchString(c.text) && proseContext.MatchString(c.before+"\x00"+c.after) && !nameContext.MatchString(c.before+"\x00"+c.after)
}

// hasAddressLabel reports whether the header of the cell that the candidate fills, or else the text before it, announces an address.
func (c candidate) hasAddressLabel(columnHeader string) bool {
	if columnHeader != "" && c.isWholeValue() {
		return addressLabel.MatchString(columnHeader)
	}
	return addressLabel.MatchString(c.before)
}

// A fragmentWindow holds the latest short words that only spaces, hyphens or non-ASCII characters separate.
type fragmentWindow struct {
	// hexLength is the length of the words since one that starts with 0x, or 0 if any is not hexadecimal.
	hexLength    int
	base58Words  []string
	base58Length int
}

func (w *fragmentWindow) reset() { *w = fragmentWindow{base58Words: w.base58Words[:0]} }

func (w *fragmentWindow) addSeparator(separator string) {
	if strings.ContainsFunc(separator, func(r rune) bool { return r > ' ' && r != '-' && r < utf8.RuneSelf }) {
		w.reset()
	}
}

// addWord reports whether word completes an address in the window.
func (w *fragmentWindow) addWord(word string) bool {
	if len(word) >= minCandidateLength {
		w.reset()
		return false
	}
	digits, hasPrefix := cutHexPrefix(word)
	if hasPrefix {
		w.hexLength = 0
	}
	if (hasPrefix || w.hexLength > 0) && isHex(digits) {
		w.hexLength += len(word)
	} else {
		w.hexLength = 0
	}
	if !isBase58(word) {
		w.base58Words, w.base58Length = w.base58Words[:0], 0
		return w.hexLength >= baseDigitCount
	}
	for w.base58Words, w.base58Length = append(w.base58Words, word), w.base58Length+len(word); w.base58Length > maxSolanaLength; {
		w.base58Words, w.base58Length = w.base58Words[1:], w.base58Length-len(w.base58Words[0])
	}
	if w.base58Length < maxSolanaLength-2 {
		return w.hexLength >= baseDigitCount
	}
	var caseCount, digitCount int
	for _, fragment := range w.base58Words {
		fragmentCases, fragmentDigits := countTransitions(fragment)
		caseCount, digitCount = caseCount+fragmentCases, digitCount+fragmentDigits
	}
	return w.hexLength >= baseDigitCount || w.endsWithEqualGroups() || caseCount >= 2 && digitCount >= 1 && caseCount+digitCount >= 7
}

// endsWithEqualGroups reports whether groups of one size, and a last one that may be shorter, have the length and
// both cases of a Solana address. The window must have two words.
func (w *fragmentWindow) endsWithEqualGroups() bool {
	last := len(w.base58Words) - 1
	first, groupSize := last, len(w.base58Words[last-1])
	for first > 0 && len(w.base58Words[first-1]) == groupSize {
		first--
	}
	if remainder := len(w.base58Words[last]); remainder > groupSize || (last-first)*groupSize+remainder < maxSolanaLength-2 {
		return false
	}
	text := strings.Join(w.base58Words[first:], "")
	return text != strings.ToLower(text) && text != strings.ToUpper(text)
}

// classify returns either the candidate's address, or the reason to omit it, or an error if it may be a damaged address.
// columnHeader and rowChain are its labels in a table, and isColumnSelected says that DenialSelection.Columns names its column.
func (c candidate) classify(columnHeader, rowChain string, isColumnSelected bool) (api.Address, OmissionReason, error) {
	address, err := api.ParseAddress(c.text)
	_, hasPrefix := cutHexPrefix(c.text)
	isSingleCase := c.text == strings.ToLower(c.text) || c.text == strings.ToUpper(c.text)
	switch {
	case err == nil && (hasPrefix || !isSingleCase || isInteger(c.text)):
		return address, "", nil
	case hasOtherChainChecksum(c.text), hasTONChecksum(base64Prefix.FindString(c.before) + c.text + base64Suffix.FindString(c.after)):
		return api.Address{}, OmissionChecksum, nil
	case c.damage != "":
		err = fmt.Errorf("%q %s, expected a whole address", c.text, c.damage)
	case c.mayBePrefix() && (c.hasAddressLabel(columnHeader) || isColumnSelected && c.isWholeValue()):
		err = fmt.Errorf("%q may be the start of a Solana address: complete it, or delete it", c.text)
	case c.mayBePrefix(): // An ID, such as a passport's number, has the same form.
		return api.Address{}, OmissionFormat, nil
	case !c.resemblesAddress(isSingleCase):
		return api.Address{}, OmissionFormat, nil
	case c.hasOtherLabel(columnHeader, rowChain):
		return api.Address{}, OmissionLabel, nil
	case !hasPrefix && isSingleCase && !isHex(c.text) && len(c.text) <= maxSolanaLength:
		err = fmt.Errorf("%q may be a Solana address that has lost its upper and lower case", c.text)
	case len(c.text) > maxSolanaLength:
		err = fmt.Errorf("%.100q may be an address that is joined to other text, and no checksum or label identifies it: separate it, or delete it", c.text)
	}
	return api.Address{}, "", err
}

// resemblesAddress reports whether splitting, truncating or joining addresses, or changing their case, can give the candidate.
func (c candidate) resemblesAddress(isSingleCase bool) bool {
	const hashDigitCount, maxNameLength = 64, 32
	digits, hasPrefix := cutHexPrefix(c.text)
	switch length := len(digits); {
	case length == hashDigitCount && isHex(digits):
		// An event log pads an address to the size of a hash.
		return strings.Trim(digits[:hashDigitCount-baseDigitCount], "0") == ""
	case hasPrefix, baseAddress.MatchString(c.text):
		return true
	case isHex(digits):
		// A shorter part follows at least 8 digits with the prefix 0x, which are an error.
		return length > maxNameLength && length <= maxSolanaLength || length%baseDigitCount == 0
	case isSingleCase:
		return length >= maxSolanaLength-2 && length <= maxSolanaLength
	}
	return !naturalWord.MatchString(c.text) && (len(c.text) > maxNameLength || !nameContext.MatchString(c.before+"\x00"+c.after))
}

// hasOtherLabel reports whether the text before the candidate, or a label in its table, says that it is something else.
func (c candidate) hasOtherLabel(columnHeader, rowChain string) bool {
	const signatureSize, minJoinedLength = 64, 64
	if _, hasPrefix := cutHexPrefix(c.text); hasPrefix || baseAddress.MatchString(c.text) {
		return false
	}
	label := c.before
	if columnHeader != "" { // The text of the previous cell, such as a name, is no label.
		label = label[strings.LastIndexAny(label, ",;\t|")+1:]
	}
	if len(c.text) < minJoinedLength {
		return otherChainLabel.MatchString(label) || otherChainLabel.MatchString(rowChain)
	}
	if !transactionLabel.MatchString(label) && !transactionLabel.MatchString(columnHeader) || len(c.text) > 2*maxSolanaLength {
		return false
	}
	signature, err := base58.Decode(c.text)
	return err == nil && len(signature) == signatureSize
}

// isWholeValue reports whether the candidate starts its line, or fills a cell, a JSON string or an XML element.
func (c candidate) isWholeValue() bool {
	before, after := strings.Trim(c.before, " '"), strings.Trim(c.after, " '")
	return before == "" || strings.ContainsAny(before[len(before)-1:], ",;\t|\">") && (after == "" || strings.ContainsAny(after[:1], ",;\t|\"<\n"))
}
