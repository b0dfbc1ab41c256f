#include "core/log/address.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "core/base/short_text.h"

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
    if (zone.name.empty() || zone.except.size() > targets_max) {
        return fmt::format("a zone needs a name, and leaves out {} units at most", targets_max);
    }
    return std::nullopt;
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
        return "the condition has more zones than its targets can be in";
    }
    return entry.zone ? zone_fault(*entry.zone) : std::nullopt;
}

void write_zones(BitWriter& out, const Entry& entry) {
    if (!entry.zone) {
        out.number(entry.quiet_zones.size() - 1);
        for (const NameCode zone : entry.quiet_zones) {
            out.bits(zone, code_bits);
        }
        return;
    }
    write_short_text(out, entry.zone->name);
    out.number(entry.zone->size, size_order);
    out.number(entry.zone->except.size());
    for (const NodeId unit : entry.zone->except) {
        out.bits(static_cast<std::uint64_t>(unit), node_bits);
    }
}

void read_zones(BitReader& in, Entry& entry) {
    if (!entry.targets.empty()) {
        entry.quiet_zones.resize(in.number_up_to(quiet_zones_max - 1) + 1);
        for (NameCode& zone : entry.quiet_zones) {
            zone = static_cast<NameCode>(in.bits(code_bits));
        }
        return;
    }
    ZoneAddress& zone = entry.zone.emplace();
    zone.name = read_short_text(in);
    zone.size = static_cast<std::uint16_t>(in.number_up_to(units_max, size_order));
    zone.except.resize(in.number_up_to(targets_max));
    for (NodeId& unit : zone.except) {
        unit = static_cast<NodeId>(in.bits(node_bits));
    }
}

}  // namespace emberline
