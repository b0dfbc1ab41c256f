#include "core/service/roster/migrate/carried_zones.h"

#include "core/entry/address.h"
#include "core/entry/quiet_zones.h"
#include "core/replica/log/recovery.h"

namespace emberline {

namespace {

constexpr const char* zones_key = "zones";
constexpr unsigned last_format_with_carried_zones = 3;

void write_optional(BitWriter& out, std::optional<std::uint64_t> value) {
    out.number(value ? *value + 1 : 0);
}

template <typename Number>
Number read_or(BitReader& in, Number absent) {
    const std::uint64_t value = in.number_up_to(log_index_max + 1);
    return value > 0 ? static_cast<Number>(value - 1) : absent;
}

}  // namespace

bool CarriedZones::Spell::spans(const Entry& entry) const {
    return entry.zone && entry.zone->name == zone && lasts_at(entry.index);
}

std::optional<CarriedZones> CarriedZones::open(const NodeConfig& config, const Recovered& recovered,
                                               const LogState& log, WriteQueue& writes) {
    const UnitLabel label = config.directory.label_of(config.id);
    const LogIndex inherited = config.inheritance.entries;
    const auto record = recovered.records.find(zones_key);
    const bool has_record = record != recovered.records.end();
    CarriedZones carried;
    const bool is_saved = has_record && carried.load(config.id, record->second);
    const std::vector<Spell> saved = carried.spells_;
    if (is_saved) {
        carried.follow(label, log.judged.index, std::max(log.tip.index, inherited));
    } else if (!has_record && !recovered.damaged && log.judged.index > 0 &&
               format_of_records(recovered.records) <= last_format_with_carried_zones) {
        // A release that kept no record delivered its entries under the bundle's spellings alone.
        for (const std::string& zone : zone_spellings(label)) {
            const bool was_known = std::ranges::count(label.zones, zone) > 0 || log.tip.index <= inherited;
            carried.spells_.push_back({{config.id, zone, was_known ? 0 : log.judged.index}});
        }
    } else if (config.directory.revision > 0) {
        carried.follow(label, 0, 0);
    } else {
        return std::nullopt;
    }
    if (!is_saved || carried.spells_ != saved) {
        carried.save(writes);
    }
    return carried;
}

void CarriedZones::follow(const UnitLabel& label, LogIndex delivered, LogIndex newest) {
    std::vector<std::string> joined = zone_spellings(label);
    for (Spell& spell : spells_) {
        if (spell.through == end_of_log && std::erase(joined, spell.zone) == 0) {
            spell.through = delivered;
        }
    }
    for (std::string& zone : joined) {
        spells_.push_back({{label.id, std::move(zone), newest}, 0, never});
    }
}

bool CarriedZones::covers(const Entry& entry) const {
    return std::ranges::any_of(
        spells_, [&](const Spell& spell) { return spell.spans(entry) && entry.stamp >= spell.from; });
}

Verdict CarriedZones::verdict_on(const Entry& entry) const {
    bool is_sure = !entry.zone;
    bool may_be_overridden = false;
    for (const Spell& spell : spells_) {
        if (!spell.lasts_at(entry.index) || entry.stamp < spell.from) {
            continue;
        }
        const bool has_joined = entry.stamp >= spell.sure_from;
        const bool was_passed = std::ranges::count(entry.passed_by, code_of(spell.zone)) > 0;
        if (has_joined && was_passed) {
            return Verdict::overridden;
        }
        const bool escapes_condition = entry.if_quiet_since && entry.subject.empty() &&
                                       spell.sure_from != 0 && !watches_zone(entry, spell.zone);
        is_sure = is_sure || (has_joined && spell.spans(entry));
        may_be_overridden = may_be_overridden || was_passed || escapes_condition;
    }
    return is_sure && !may_be_overridden ? Verdict::applies : Verdict::unknown;
}

std::vector<std::string> CarriedZones::zones() const {
    std::vector<std::string> zones;
    std::ranges::transform(spells_, std::back_inserter(zones), &Spell::zone);
    return zones;
}

void CarriedZones::save(WriteQueue& writes) const {
    BitWriter out;
    out.number(spells_.size());
    for (const Spell& spell : spells_) {
        out.bits(static_cast<std::uint64_t>(spell.unit), node_bits);
        out.blob(Bytes(spell.zone.begin(), spell.zone.end()));
        out.number(spell.after);
        write_optional(out, spell.from);
        write_optional(out, spell.sure_from);
        write_optional(out, spell.through == end_of_log ? std::nullopt : std::optional{spell.through});
    }
    writes.put(zones_key, std::move(out).take());
}

// A console's record also has what it guessed of the other units.
bool CarriedZones::load(NodeId self, ByteView record) {
    BitReader in{record};
    for (std::uint64_t left = in.number_up_to(record.size()); left > 0; --left) {
        const auto unit = static_cast<NodeId>(in.bits(node_bits));
        const ByteView zone = in.blob();
        Spell spell{{unit, {zone.begin(), zone.end()}, in.number_up_to(log_index_max)},
                    read_or<Stamp>(in, 0),
                    read_or<Stamp>(in, -1)};
        spell.through = read_or(in, end_of_log);
        if (spell.sure_from < 0) {
            spell.sure_from = never;
            in.number();  // how long it had waited for its date
        }
        if (unit == self) {
            spells_.push_back(std::move(spell));
        }
    }
    if (!in.ok()) {
        spells_.clear();
    }
    return in.ok();
}

}  // namespace emberline
