// A sitting begins with a view that has replaced most of its voters' boots. Cards that are copied or put back
// must boot, so two histories of one founding part where a sitting begins. journal/sittings.md has the
// design.
#pragma once

#include <span>

#include "core/base/types.h"

namespace emberline {

enum class SittingName : std::uint16_t { unknown, first };  // any other is from the name of its first view
inline constexpr unsigned sitting_name_bits = 16;

struct Sitting {
    ViewNumber since = 0;
    SittingName name{};
};
inline constexpr std::size_t sittings_max = 64;  // a view forgets older ones

// Of that view, if it leads to the one that has these sittings, oldest first.
constexpr SittingName sitting_at(std::span<const Sitting> sittings, ViewNumber view) {
    SittingName name = sittings.size() < sittings_max ? SittingName::first : SittingName::unknown;
    for (const Sitting& sitting : sittings) {
        name = sitting.since <= view ? sitting.name : name;
    }
    return name;
}

constexpr bool are_two_sittings(SittingName one, SittingName other) {
    return one != other && one != SittingName::unknown && other != SittingName::unknown;
}

}  // namespace emberline
