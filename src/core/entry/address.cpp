#include "core/entry/address.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <set>

#include "core/base/two_way.h"
#include "core/entry/command_body.h"
#include "core/entry/quiet_zones.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr unsigned code_bits = 8 * sizeof(NameCode);
constexpr std::uint32_t zone_keys = 1U << code_bits;
constexpr std::uint32_t subject_keys = 2U << code_bits;
constexpr unsigned size_order = 4;

std::optional<std::string> zone_fault(const ZoneAddress& zone) {
    if (const std::optional<std::string> fault = short_text_fault(zone.name)) {
        return "the zone's name " + *fault;
    }
    if (zone.shown_at == LogIndex{0} || zone.shown_at > log_index_max) {
        return "the zone was shown at no index of a log";
    }
    if (zone.name.empty() || zone.except.size() > zone_exceptions_max) {
        return fmt::format("a zone needs a name, and leaves out {} units at most", zone_exceptions_max);
    }
    return std::nullopt;
}

bool has_marks(const Entry& entry) {
    return !entry.passed_by.empty() || !entry.overtaken.empty();
}

bool names_roster(const Entry& entry) {
    return entry.by_name || entry.roster_number > 0;
}

void code_marks(auto& io, auto& entry) {
    list(io, entry.passed_by, {passed_by_max}, [&](auto& zone) { bits(io, zone, code_bits); });
    list(io, entry.overtaken, {overtaken_max}, [&](auto& mark) { bits(io, mark, retry_tag_bits_max); });
    check(io, has_marks(entry));
}

// The usual one, of names alone, takes a bit.
void code_wording(auto& io, auto& entry) {
    set(io, entry.by_name, true);
    check(io, !entry.zone);
    auto& wording = value(io, entry.wording);
    if (!flag(io, wording != Wording{})) {
        return;
    }
    list(io, wording.zones, {listed_zones_max}, [&](auto& zone) { text(io, zone); });
    Wording coded;
    for (const NodeId target : entry.targets) {
        if (flag(io, is_reached_by_zone(entry, target))) {
            coded.members.push_back(target);
        } else if (flag(io, !is_reached_by_name(entry, target))) {
            coded.numbered.push_back(target);
        }
    }
    set(io, wording.members, coded.members);
    set(io, wording.numbered, coded.numbered);
}

bool has_sound_wording(const Entry& entry) {
    const auto is_unsound = [](const std::string& zone) { return short_text_fault(zone).has_value(); };
    return !entry.wording ||
           (entry.by_name && !entry.zone && listed_zones(entry).size() <= listed_zones_max &&
            std::ranges::none_of(listed_zones(entry), is_unsound));
}

// Counts that no list can have, by how far they are past its limit.
constexpr std::size_t announces_marks = 1;
constexpr std::size_t announces_roster = 2;   // its number, and any marks
constexpr std::size_t announces_wording = 3;  // and those

std::size_t announcement_of(const Entry& entry) {
    if (!names_roster(entry)) {
        return has_marks(entry) ? announces_marks : 0;
    }
    return entry.wording ? announces_wording : announces_roster;
}

// Of a list that has `least` items at least. After what is announced, the list's own count follows.
std::size_t code_count(auto& io, auto& entry, std::size_t count, std::size_t least, std::size_t most) {
    const std::size_t first = number(io, announcement_of(entry) > 0 ? most + announcement_of(entry) : count,
                                     {.most = most + announces_wording, .least = least});
    if (first <= most) {
        return first;
    }
    if (first == most + announces_wording) {
        code_wording(io, entry);
    } else if (first == most + announces_roster) {
        flag(io, entry.by_name);
    }
    if (first > most + announces_marks) {
        number(io, entry.roster_number);
        check(io, names_roster(entry));
    }
    if (first == most + announces_marks || flag(io, has_marks(entry))) {
        code_marks(io, entry);
    }
    return number(io, count, {most});
}

}  // namespace

NameKey zone_key(NameCode zone) {
    return NameKey{zone_keys + zone};
}

NameKey subject_key(NameCode subject) {
    return NameKey{subject_keys + subject};
}

// Codes are in saved logs, and verdicts rest on them, so this must never change.
NameCode code_of(std::string_view name) {
    return static_cast<NameCode>(XXH3_64bits(name.data(), name.size()));
}

std::vector<NameKey> keys_named(const Entry& entry) {
    std::vector<NameKey> keys;
    if (entry.zone) {
        keys.push_back(zone_key(code_of(entry.zone->name)));
    } else {
        std::ranges::transform(entry.targets, std::back_inserter(keys), unit_key);
    }
    for (const std::string& zone : listed_zones(entry)) {
        keys.push_back(zone_key(code_of(zone)));
    }
    if (!entry.subject.empty()) {
        keys.push_back(subject_key(code_of(entry.subject)));
    }
    return keys;
}

std::vector<NameKey> keys_watched(const Entry& entry) {
    if (!entry.subject.empty()) {
        return {subject_key(code_of(entry.subject))};
    }
    std::vector<NameKey> keys = keys_named(entry);
    std::ranges::transform(watched_codes(entry), std::back_inserter(keys), zone_key);
    return keys;
}

std::vector<NameKey> keys_of(const UnitLabel& unit) {
    std::vector<NameKey> keys{unit_key(unit.id)};
    for (const std::string& zone : unit.zones) {
        keys.push_back(zone_key(code_of(zone)));
    }
    return keys;
}

std::vector<NodeId> members_by(std::span<const ZoneSpell> spells, const Entry& entry) {
    const std::string zone = plain_name(entry.zone.value().name);
    const auto members_at = [&](LogIndex index) {
        std::set<NodeId> ids;
        for (const ZoneSpell& spell : spells) {
            if (spell.lasts_at(index) && plain_name(spell.zone) == zone && !is_left_out(entry, spell.unit)) {
                ids.insert(spell.unit);
            }
        }
        return ids;
    };
    const auto [own, shown] = indexes_of_membership(entry);
    std::vector<NodeId> ids;
    std::ranges::set_intersection(members_at(own), members_at(shown), std::back_inserter(ids));
    return ids;
}

std::optional<std::string> address_fault(const Entry& entry) {
    if (const std::optional<std::string> fault = short_text_fault(entry.subject)) {
        return "the subject " + *fault;
    }
    if (entry.if_quiet_since && entry.subject.empty() && (entry.zone || entry.targets.empty())) {
        return entry.zone ? "a condition on a command to a zone needs a subject"
                          : "a condition needs a target or a subject";
    }
    if (entry.quiet_zones.size() > (entry.zone || entry.targets.empty() ? 0 : quiet_zones_max)) {
        return fmt::format("a condition covers {} zones of its targets at most; give a subject",
                           quiet_zones_max);
    }
    if (entry.passed_by.size() > passed_by_max || entry.overtaken.size() > overtaken_max ||
        (has_marks(entry) && !entry.zone && entry.targets.empty()) ||
        std::ranges::any_of(entry.overtaken, [](RetryTag tag) { return tag >> retry_tag_bits_max != 0; })) {
        return "it names more commands than it can have passed, or been passed by";
    }
    if (names_roster(entry) && !entry.zone && entry.targets.empty()) {
        return "only a command with targets depends on the roster";
    }
    if (!has_sound_wording(entry)) {
        return fmt::format("a list has {} zones at most, each with a short name", listed_zones_max);
    }
    return entry.zone ? zone_fault(*entry.zone) : std::nullopt;
}

template <typename Io, typename Command>
void code_zones(Io& io, Command& entry) {
    if (!entry.zone && !entry.targets.empty()) {
        items(io, entry.quiet_zones, code_count(io, entry, entry.quiet_zones.size(), 1, quiet_zones_max),
              [&](auto& zone) { bits(io, zone, code_bits); });
        return;
    }
    auto& zone = value(io, entry.zone);
    text(io, zone.name);
    number(io, zone.size, {units_max, size_order});
    items(io, zone.except, code_count(io, entry, zone.except.size(), 0, zone_exceptions_max),
          [&](auto& unit) { bits(io, unit, node_bits); });
}
template void code_zones(BitWriter&, const Entry&);
template void code_zones(BitReader&, Entry&);

}  // namespace emberline
