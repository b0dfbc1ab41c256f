#include "core/entry/quiet_zones.h"

#include <xxhash.h>

#include <functional>
#include <ranges>

#include "core/entry/address.h"

namespace emberline {

namespace {

// Verdicts rest on it, so this must never change.
NameCode code_under(NameCode seed, std::string_view name) {
    return static_cast<NameCode>(XXH3_64bits_withSeed(name.data(), name.size(), seed));
}

}  // namespace

// It takes a seed under which no watched zone passes for another. Where the list has no room, or a zone is
// newer than the command, a shared code fails the condition, which is the safe way.
std::vector<NameCode> quiet_zones_for(const std::set<std::string>& watched,
                                      const std::set<std::string>& all) {
    std::set<NameCode> codes;
    std::ranges::transform(watched, std::inserter(codes, codes.end()), code_of);
    std::vector<NameCode> list{codes.begin(), codes.end()};
    std::vector<std::string> others;
    std::ranges::copy_if(all, std::back_inserter(others), [&](const std::string& zone) {
        return !watched.contains(zone) && codes.contains(code_of(zone));
    });
    const bool fits = list.size() + 2 + others.size() <= quiet_zones_max;
    for (NameCode seed = 1; seed != 0 && fits && !others.empty(); ++seed) {
        const auto code = std::bind_front(code_under, seed);
        if (std::ranges::find_first_of(watched, others, {}, code, code) == watched.end()) {
            list.insert(list.end(), {*codes.rbegin(), seed});
            std::ranges::transform(others, std::back_inserter(list), code);
            break;
        }
    }
    return list;
}

std::span<const NameCode> watched_codes(const Entry& entry) {
    const auto twice = std::ranges::adjacent_find(entry.quiet_zones);
    return {entry.quiet_zones.begin(), twice == entry.quiet_zones.end() ? twice : twice + 1};
}

bool rules_zones_out(const Entry& entry) {
    return entry.quiet_zones.size() > watched_codes(entry).size() + 2;
}

bool is_ruled_out(const Entry& entry, std::string_view zone) {
    if (!rules_zones_out(entry)) {
        return false;
    }
    const auto rest = std::span{entry.quiet_zones}.subspan(watched_codes(entry).size() + 1);
    return std::ranges::count(rest.subspan(1), code_under(rest.front(), zone)) > 0;
}

bool watches_zone(const Entry& entry, std::string_view zone) {
    return std::ranges::count(watched_codes(entry), code_of(zone)) > 0 && !is_ruled_out(entry, zone);
}

}  // namespace emberline
