// A payload may travel compressed. Hashes and proofs cover it as it travels; all else sees the payload.
#pragma once

#include "core/base/dictionary.h"
#include "core/entry/entry.h"

namespace emberline {

// Does so only if the entry's body is then shorter.
void compress(Entry& entry, const Dictionary& dictionary);
// What `compressed` stands for. Empty if no console can have made it.
[[nodiscard]] Bytes unpacked(ByteView compressed, const Dictionary& dictionary);

}  // namespace emberline
