// The few words that travel beside commands and receipts: names, reasons and states.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/bits.h"

namespace emberline {

inline constexpr std::size_t short_text_bytes_max = 32;

// Why `text` cannot travel, as the end of a sentence about it; nothing if it can.
[[nodiscard]] std::optional<std::string> short_text_fault(std::string_view text);
// One spelling for "Gate 7", "gate_7" and "GATE-7": gate-7. It is Unicode's NFKC_Casefold, so neither case
// nor the way that an accent was typed matters in any script. One that only folding would make too long to
// travel keeps its former_name().
[[nodiscard]] std::string plain_name(std::string_view name);
// Likewise, but one that only folding would make too long is cut short, and ends with a hash of the whole.
[[nodiscard]] std::string subject_name(std::string_view name);
// The same for all the ways in which a language or a keyboard writes one name. Different words can share one.
[[nodiscard]] std::string name_skeleton(std::string_view name);
// As earlier releases spelled it, in bundles and logs that are still in use. They folded only A to Z.
[[nodiscard]] std::string former_name(std::string_view name);

void write_short_text(BitWriter& out, std::string_view text);
// Fails the reader on any text that has a fault.
[[nodiscard]] std::string read_short_text(BitReader& in);

}  // namespace emberline
