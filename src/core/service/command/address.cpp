#include "core/service/command/address.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "core/base/short_text.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr unsigned code_bits = 8 * sizeof(NameCode);
constexpr std::uint32_t zone_keys = 1U << code_bits;
constexpr std::uint32_t subject_keys = 2U << code_bits;
constexpr unsigned size_order = 4;

std::optional<std::string> zone_fault(const ZoneAddress& zone) {
    if (const std::optional<std::string> fault = short_text_fault(zone.name)) {
        return "the zone's name " + *fault;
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

template <typename Item>
void write_items(BitWriter& out, const std::vector<Item>& items, unsigned bits) {
    for (const Item item : items) {
        out.bits(static_cast<std::uint64_t>(item), bits);
    }
}

template <typename Item>
std::vector<Item> read_items(BitReader& in, std::uint64_t count, unsigned bits) {
    std::vector<Item> items(count);
    std::ranges::generate(items, [&] { return static_cast<Item>(in.bits(bits)); });
    return items;
}

void write_marks(BitWriter& out, const Entry& entry) {
    out.number(entry.passed_by.size());
    write_items(out, entry.passed_by, code_bits);
    out.number(entry.overtaken.size());
    write_items(out, entry.overtaken, retry_tag_bits_max);
}

void read_marks(BitReader& in, Entry& entry) {
    entry.passed_by = read_items<NameCode>(in, in.number_up_to(passed_by_max), code_bits);
    entry.overtaken = read_items<RetryTag>(in, in.number_up_to(overtaken_max), retry_tag_bits_max);
    if (!has_marks(entry)) {
        in.fail();
    }
}

// The usual one, of names alone, takes a bit.
void write_wording(BitWriter& out, const Entry& entry) {
    out.flag(entry.wording != Wording{});
    if (entry.wording == Wording{}) {
        return;
    }
    out.number(listed_zones(entry).size());
    for (const std::string& zone : listed_zones(entry)) {
        write_short_text(out, zone);
    }
    for (const NodeId target : entry.targets) {
        out.flag(is_reached_by_zone(entry, target));
        if (!is_reached_by_zone(entry, target)) {
            out.flag(!is_reached_by_name(entry, target));
        }
    }
}

void read_wording(BitReader& in, Entry& entry) {
    entry.by_name = true;
    Wording& wording = entry.wording.emplace();
    if (entry.zone) {
        in.fail();
    }
    if (!in.flag()) {
        return;
    }
    wording.zones.resize(in.number_up_to(listed_zones_max));
    std::ranges::generate(wording.zones, [&] { return read_short_text(in); });
    for (const NodeId target : entry.targets) {
        if (in.flag()) {
            wording.members.push_back(target);
        } else if (in.flag()) {
            wording.numbered.push_back(target);
        }
    }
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

// Of a list that has `least` items at least. After what is announced, the list's own count follows.
void write_count(BitWriter& out, const Entry& entry, std::size_t count, std::size_t least, std::size_t most) {
    if (!names_roster(entry) && !has_marks(entry)) {
        out.number(count - least);
        return;
    }
    const std::size_t with_roster = entry.wording ? announces_wording : announces_roster;
    out.number(most - least + (names_roster(entry) ? with_roster : announces_marks));
    if (names_roster(entry)) {
        entry.wording ? write_wording(out, entry) : out.flag(entry.by_name);
        out.number(entry.roster_number);
        out.flag(has_marks(entry));
    }
    if (has_marks(entry)) {
        write_marks(out, entry);
    }
    out.number(count);
}

std::uint64_t read_count(BitReader& in, Entry& entry, std::size_t least, std::size_t most) {
    const std::uint64_t count = in.number_up_to(most - least + announces_wording) + least;
    if (count <= most) {
        return count;
    }
    if (count > most + announces_marks) {
        if (count == most + announces_wording) {
            read_wording(in, entry);
        } else {
            entry.by_name = in.flag();
        }
        entry.roster_number = static_cast<AdminNumber>(in.number_up_to(~AdminNumber{0}));
        if (!entry.by_name && entry.roster_number == 0) {
            in.fail();
        }
    }
    if (count == most + announces_marks || in.flag()) {
        read_marks(in, entry);
    }
    return in.number_up_to(most);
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
    std::ranges::transform(entry.quiet_zones, std::back_inserter(keys), zone_key);
    return keys;
}

std::vector<NameKey> keys_of(const UnitLabel& unit) {
    std::vector<NameKey> keys{unit_key(unit.id)};
    for (const std::string& zone : unit.zones) {
        keys.push_back(zone_key(code_of(zone)));
    }
    return keys;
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

void write_zones(BitWriter& out, const Entry& entry) {
    if (!entry.zone) {
        write_count(out, entry, entry.quiet_zones.size(), 1, quiet_zones_max);
        write_items(out, entry.quiet_zones, code_bits);
        return;
    }
    write_short_text(out, entry.zone->name);
    out.number(entry.zone->size, size_order);
    write_count(out, entry, entry.zone->except.size(), 0, zone_exceptions_max);
    write_items(out, entry.zone->except, node_bits);
}

void read_zones(BitReader& in, Entry& entry) {
    if (!entry.targets.empty()) {
        entry.quiet_zones = read_items<NameCode>(in, read_count(in, entry, 1, quiet_zones_max), code_bits);
        return;
    }
    ZoneAddress& zone = entry.zone.emplace();
    zone.name = read_short_text(in);
    zone.size = static_cast<std::uint16_t>(in.number_up_to(units_max, size_order));
    zone.except = read_items<NodeId>(in, read_count(in, entry, 0, zone_exceptions_max), node_bits);
}

}  // namespace emberline
