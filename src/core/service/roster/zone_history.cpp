#include "core/service/roster/zone_history.h"

#include <ranges>

#include "core/service/command/address.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr const char* zones_key = "zones";
constexpr auto never = static_cast<Stamp>(log_index_max);
// A unit can be out of reach for days, so its uptime is saved ever more rarely.
constexpr Stamp uptime_step_min = std::chrono::seconds{1} / stamp_tick;
constexpr Stamp uptime_steps = 32;

auto spells_of(auto& spells, NodeId unit) {
    const auto [first, past] = spells.equal_range(unit);
    return std::ranges::subrange{first, past} | std::views::values;
}

void write_optional(BitWriter& out, std::optional<std::uint64_t> value) {
    out.number(value ? *value + 1 : 0);
}

template <typename Number>
std::optional<Number> read_optional(BitReader& in, Number max) {
    const std::uint64_t value = in.number_up_to(static_cast<std::uint64_t>(max) + 1);
    return value > 0 ? std::optional{static_cast<Number>(value - 1)} : std::nullopt;
}

}  // namespace

bool ZoneHistory::Spell::lasts_at(LogIndex index) const {
    return index > after && index <= through.value_or(index);
}

bool ZoneHistory::Spell::spans(const Entry& entry) const {
    return entry.zone && entry.zone->name == zone && lasts_at(entry.index);
}

bool ZoneHistory::Spell::bars(const Entry& entry) const {
    return lasts_at(entry.index) && std::ranges::count(entry.passed_by, code_of(zone)) > 0;
}

bool ZoneHistory::Spell::escapes(const Entry& entry) const {
    return entry.if_quiet_since && entry.subject.empty() && sure_from != 0 && lasts_at(entry.index) &&
           std::ranges::count(entry.quiet_zones, code_of(zone)) == 0;
}

ZoneHistory::ZoneHistory(const NodeConfig& config, const Recovered& recovered, const LogState& log,
                         WriteQueue& writes)
    : self_(config.id),
      is_console_(config.role == Role::console),
      knows_all_(is_console_ || config.directory.first_zones),
      is_revised_(config.directory.revision > 0),
      inherited_(config.inheritance.entries),
      writes_(writes) {
    const auto record = recovered.records.find(zones_key);
    const bool is_saved = record != recovered.records.end() && load(record->second);
    const std::multimap<NodeId, Spell> before = spells_;
    const LogIndex newest = std::max(log.tip.index, config.inheritance.entries);
    if (!is_saved) {
        seed(config.directory.units, log.tip.index <= config.inheritance.entries ? 0 : log.judged.index);
        const bool is_of_earlier_release =
            record == recovered.records.end() && !recovered.damaged && log.judged.index > 0;
        if (is_revised_ && !is_of_earlier_release) {
            doubt_own_past(newest);
            began_revised_ = true;
        }
    }
    // An earlier boot joined these, and nothing says how long ago. So its log's end is all that bounds them.
    for (auto& [unit, spell] : spells_) {
        spell.from = spell.from.value_or(0);
    }
    follow(config.directory, log.judged.index, newest);
    has_undated_ = std::ranges::any_of(spells_, [](const auto& one) { return !one.second.sure_from; });
    if (!is_saved || spells_ != before) {
        save();
    }
    if (config.directory.first_zones) {
        seed(*config.directory.first_zones, 0);
    }
}

// An earlier release delivered its entries under the bundle's spellings alone.
void ZoneHistory::seed(const std::vector<UnitLabel>& units, LogIndex delivered) {
    for (const UnitLabel& unit : units) {
        for (const std::string& zone : zone_spellings(unit)) {
            spells_.emplace(unit.id, Spell{zone, std::ranges::count(unit.zones, zone) > 0 ? 0 : delivered});
        }
    }
}

// What the log has already needs no date.
void ZoneHistory::doubt_own_past(LogIndex newest) {
    std::vector<Spell> past;
    for (Spell& spell : spells_of(spells_, self_)) {
        past.push_back({.zone = spell.zone, .after = spell.after, .sure_from = never, .through = newest});
        spell = {.zone = spell.zone, .after = newest, .sure_from = std::nullopt};
    }
    for (Spell& spell : past) {
        spells_.emplace(self_, std::move(spell));
    }
}

void ZoneHistory::follow(const Directory& directory, LogIndex delivered, LogIndex newest) {
    for (auto& [unit, spell] : spells_) {
        if (!spell.through && std::ranges::count(zone_spellings(directory.label_of(unit)), spell.zone) == 0) {
            spell.through = delivered;
            seen_current_.erase(unit);
        }
    }
    for (const UnitLabel& unit : directory.units) {
        for (const std::string& zone : zone_spellings(unit)) {
            const auto lasts = [&](const Spell& spell) { return spell.zone == zone && !spell.through; };
            if (std::ranges::none_of(spells_of(spells_, unit.id), lasts)) {
                spells_.emplace(unit.id, Spell{zone, newest, std::nullopt, std::nullopt});
                seen_current_.erase(unit.id);
            }
        }
    }
}

void ZoneHistory::note_uptime(Stamp uptime) {
    if (has_undated_ && uptime - uptime_saved_ >= std::max(uptime_step_min, uptime / uptime_steps)) {
        uptime_saved_ = uptime;
        save();
    }
}

void ZoneHistory::date(Stamp booted, Stamp unbroken, bool has_leapt) {
    for (auto& [unit, spell] : spells_) {
        if (!spell.sure_from) {
            spell.from = spell.from.value_or(has_leapt || unbroken > booted ? 0 : booted + 1);
            spell.sure_from = std::max(booted - spell.lived, unbroken) + 1;
            if (unit == self_) {
                just_dated_.push_back(spell);
            }
        }
    }
    has_undated_ = false;
    dated_by_ = save();
}

bool ZoneHistory::can_tell(const Entry& entry, NodeId unit) const {
    const auto counts = [&](const Spell& spell) {
        return spell.spans(entry) || spell.bars(entry) || spell.escapes(entry);
    };
    const auto awaits_date = [&](const Spell& spell) { return !spell.sure_from && counts(spell); };
    return std::ranges::none_of(spells_of(spells_, unit), awaits_date) &&
           (writes_.is_durable(dated_by_) || std::ranges::none_of(just_dated_, counts));
}

bool ZoneHistory::knows(NodeId unit) const {
    return unit == self_ || (knows_all_ && !began_revised_ &&
                             std::ranges::none_of(spells_of(spells_, unit), &Spell::is_a_move));
}

bool ZoneHistory::doubts(const Entry& entry, NodeId unit) const {
    if (!entry.zone || knows(unit) || std::ranges::count(entry.zone->except, unit) > 0) {
        return false;
    }
    if (!knows_all_) {
        return true;
    }
    if (const auto seen = seen_current_.find(unit);
        seen != seen_current_.end() && entry.stamp > seen->second && entry.index > inherited_) {
        return false;
    }
    return began_revised_ || std::ranges::any_of(spells_of(spells_, unit), [&](const Spell& spell) {
               return spell.is_a_move() && spell.zone == entry.zone->name;
           });
}

bool ZoneHistory::awaits_census(NodeId unit) const {
    return is_console_ && knows_all_ && !knows(unit) && !seen_current_.contains(unit);
}

void ZoneHistory::note_bundles(const std::map<NodeId, bool>& is_current, Stamp now) {
    bool has_changed = false;
    for (const auto& [unit, has_its_zones] : is_current) {
        if (!has_its_zones) {
            has_changed = seen_current_.erase(unit) > 0 || has_changed;
        } else if (awaits_census(unit)) {
            seen_current_[unit] = now;
            has_changed = true;
        }
    }
    if (has_changed) {
        save();
    }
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
    if (!is_target(entry, self_)) {
        return;
    }
    if (entry.zone) {
        entry.targets = {self_};
    }
    bool is_sure = !entry.zone;
    bool may_be_overridden = false;
    for (const Spell& spell : spells_of(spells_, self_)) {
        const bool has_joined = entry.stamp >= spell.sure_from.value_or(never);
        if (has_joined && spell.bars(entry)) {
            entry.verdict = Verdict::overridden;
        }
        is_sure = is_sure || (has_joined && spell.spans(entry));
        may_be_overridden = may_be_overridden || (has_joined && spell.escapes(entry)) ||
                            (entry.stamp >= spell.from.value_or(0) && spell.bars(entry));
    }
    if (entry.verdict == Verdict::applies && (!is_sure || may_be_overridden)) {
        entry.verdict = Verdict::unknown;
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

std::vector<NameKey> ZoneHistory::own_zones_within(const Entry& entry) const {
    std::vector<NameKey> keys;
    if (entry.subject.empty() && std::ranges::count(entry.targets, self_) > 0) {
        for (const Spell& spell : spells_of(spells_, self_)) {
            if (spell.after < entry.index && spell.through.value_or(entry.index) > entry.if_quiet_since) {
                keys.push_back(zone_key(code_of(spell.zone)));
            }
        }
    }
    return keys;
}

WriteId ZoneHistory::save() {
    const auto [first, past] =
        is_console_ ? std::pair{spells_.begin(), spells_.end()} : spells_.equal_range(self_);
    BitWriter out;
    out.number(static_cast<std::uint64_t>(std::distance(first, past)));
    for (const auto& [unit, spell] : std::ranges::subrange{first, past}) {
        out.bits(static_cast<std::uint64_t>(unit), node_bits);
        out.blob(Bytes(spell.zone.begin(), spell.zone.end()));
        out.number(spell.after);
        write_optional(out, spell.from);
        write_optional(out, spell.sure_from);
        write_optional(out, spell.through);
        if (!spell.sure_from) {
            out.number(static_cast<std::uint64_t>(spell.lived + uptime_saved_));
        }
    }
    out.flag(began_revised_);
    for (const auto& [unit, stamp] : seen_current_) {
        out.flag(true);
        out.bits(static_cast<std::uint64_t>(unit), node_bits);
        out.number(static_cast<std::uint64_t>(stamp));
    }
    return writes_.put(zones_key, std::move(out).take());
}

bool ZoneHistory::load(ByteView record) {
    BitReader in{record};
    for (std::uint64_t left = in.number_up_to(record.size()); left > 0; --left) {
        const auto unit = static_cast<NodeId>(in.bits(node_bits));
        const ByteView zone = in.blob();
        Spell spell{{zone.begin(), zone.end()},
                    in.number_up_to(log_index_max),
                    read_optional(in, never),
                    read_optional(in, never),
                    read_optional(in, log_index_max)};
        spell.lived = spell.sure_from ? 0 : static_cast<Stamp>(in.number_up_to(log_index_max));
        spells_.emplace(unit, std::move(spell));
    }
    began_revised_ = in.bits_left() > 0 && in.flag() && in.ok();
    while (in.ok() && in.bits_left() > 0 && in.flag()) {
        const auto unit = static_cast<NodeId>(in.bits(node_bits));
        seen_current_[unit] = static_cast<Stamp>(in.number_up_to(log_index_max));
    }
    if (!in.ok()) {
        spells_.clear();
        seen_current_.clear();
    }
    return in.ok();
}

}  // namespace emberline
