#include "core/log/zone_history.h"

#include <limits>
#include <ranges>

#include "core/log/command_body.h"

namespace emberline {

namespace {

constexpr const char* zones_key = "zones";

auto spells_of(auto& spells, NodeId unit) {
    const auto [first, past] = spells.equal_range(unit);
    return std::ranges::subrange{first, past} | std::views::values;
}

}  // namespace

bool ZoneHistory::Spell::spans(const Entry& entry) const {
    return entry.zone && entry.zone->name == zone && entry.index > after &&
           entry.index <= through.value_or(entry.index);
}

ZoneHistory::ZoneHistory(const NodeConfig& config, const Recovered& recovered, const LogState& log,
                         WriteQueue& writes)
    : self_(config.id),
      knows_all_(config.role == Role::console),
      is_revised_(config.directory.revision > 0),
      writes_(writes) {
    const auto record = recovered.records.find(zones_key);
    const bool is_saved = record != recovered.records.end() && load(record->second);
    const std::multimap<NodeId, Spell> before = spells_;
    if (!is_saved) {
        seed(config.directory, log.tip.index <= config.inheritance.entries ? 0 : log.judged.index);
    }
    // An earlier boot joined these, and nothing says how long ago. So its log's end is all that bounds them.
    for (auto& [unit, spell] : spells_) {
        spell.from = spell.from.value_or(0);
    }
    follow(config.directory, log.judged.index, std::max(log.tip.index, config.inheritance.entries));
    has_undated_ = std::ranges::any_of(spells_, [](const auto& one) { return !one.second.from; });
    if (!is_saved || spells_ != before) {
        save();
    }
}

// An earlier release delivered its entries under the bundle's spellings alone.
void ZoneHistory::seed(const Directory& directory, LogIndex delivered) {
    for (const UnitLabel& unit : directory.units) {
        for (const std::string& zone : zone_spellings(unit)) {
            spells_.emplace(unit.id, Spell{zone, std::ranges::count(unit.zones, zone) > 0 ? 0 : delivered});
        }
    }
}

void ZoneHistory::follow(const Directory& directory, LogIndex delivered, LogIndex newest) {
    for (auto& [unit, spell] : spells_) {
        if (!spell.through && std::ranges::count(zone_spellings(directory.label_of(unit)), spell.zone) == 0) {
            spell.through = delivered;
        }
    }
    for (const UnitLabel& unit : directory.units) {
        for (const std::string& zone : zone_spellings(unit)) {
            const auto lasts = [&](const Spell& spell) { return spell.zone == zone && !spell.through; };
            if (std::ranges::none_of(spells_of(spells_, unit.id), lasts)) {
                spells_.emplace(unit.id, Spell{.zone = zone, .after = newest, .from = std::nullopt});
            }
        }
    }
}

void ZoneHistory::date(Stamp stamp) {
    for (auto& [unit, spell] : spells_) {
        if (!spell.from) {
            spell.from = stamp + 1;
            if (unit == self_) {
                just_dated_.push_back(spell);
            }
        }
    }
    has_undated_ = false;
    dated_by_ = save();
}

bool ZoneHistory::can_tell(const Entry& entry, NodeId unit) const {
    const auto spans = [&](const Spell& spell) { return spell.spans(entry); };
    const auto awaits_date = [&](const Spell& spell) { return !spell.from && spans(spell); };
    return std::ranges::none_of(spells_of(spells_, unit), awaits_date) &&
           (writes_.is_durable(dated_by_) || std::ranges::none_of(just_dated_, spans));
}

bool ZoneHistory::is_target(const Entry& entry, NodeId unit) const {
    if (!entry.zone) {
        return std::ranges::count(entry.targets, unit) > 0;
    }
    const auto covers = [&](const Spell& spell) {
        return spell.spans(entry) && spell.from && entry.stamp >= *spell.from;
    };
    return std::ranges::any_of(spells_of(spells_, unit), covers) &&
           std::ranges::count(entry.zone->except, unit) == 0;
}

void ZoneHistory::list_as_member(Entry& entry) const {
    if (entry.zone && is_target(entry, self_)) {
        entry.targets = {self_};
    }
}

std::vector<std::string> ZoneHistory::zones_of(NodeId unit, LogIndex since) const {
    std::vector<std::string> zones;
    for (const Spell& spell : spells_of(spells_, unit)) {
        if (spell.through.value_or(log_index_max) > since) {
            zones.push_back(spell.zone);
        }
    }
    return zones;
}

WriteId ZoneHistory::save() {
    BitWriter out;
    out.number(spells_.size());
    for (const auto& [unit, spell] : spells_) {
        out.bits(static_cast<std::uint64_t>(unit), node_bits);
        out.blob(Bytes(spell.zone.begin(), spell.zone.end()));
        out.number(spell.after);
        out.number(spell.from ? static_cast<std::uint64_t>(*spell.from) + 1 : 0);
        out.number(spell.through ? *spell.through + 1 : 0);
    }
    return writes_.put(zones_key, std::move(out).take());
}

bool ZoneHistory::load(ByteView record) {
    BitReader in{record};
    for (std::uint64_t left = in.number_up_to(record.size()); left > 0; --left) {
        const auto unit = static_cast<NodeId>(in.bits(node_bits));
        const ByteView zone = in.blob();
        Spell spell{{zone.begin(), zone.end()}, in.number_up_to(log_index_max), std::nullopt};
        if (const std::uint64_t from = in.number_up_to(std::numeric_limits<Stamp>::max()); from > 0) {
            spell.from = static_cast<Stamp>(from - 1);
        }
        if (const LogIndex through = in.number_up_to(log_index_max); through > 0) {
            spell.through = through - 1;
        }
        spells_.emplace(unit, std::move(spell));
    }
    if (!in.ok()) {
        spells_.clear();
    }
    return in.ok();
}

}  // namespace emberline
