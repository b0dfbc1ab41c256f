// The zones that a condition on units covers. Each travels as its code, which another zone may have too.
// The list then goes on: its last code again, a seed, and the other zones' codes under that seed.
#pragma once

#include <set>
#include <span>

#include "core/entry/entry.h"

namespace emberline {

// `all`: every zone that the console knows of.
[[nodiscard]] std::vector<NameCode> quiet_zones_for(const std::set<std::string>& watched,
                                                    const std::set<std::string>& all);
[[nodiscard]] std::span<const NameCode> watched_codes(const Entry& entry);
[[nodiscard]] bool rules_zones_out(const Entry& entry);
// It has a watched zone's code, and is another.
[[nodiscard]] bool is_ruled_out(const Entry& entry, std::string_view zone);
[[nodiscard]] bool watches_zone(const Entry& entry, std::string_view zone);

}  // namespace emberline
