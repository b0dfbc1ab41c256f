#include "daemon/api/target_words.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t named_max = 12;  // in one sentence

NodeId parse_unit(std::string_view word, const RosterLog& roster) {
    if (word.empty() || parse_number<std::int64_t>(word)) {
        const NodeId id{parse_number<std::uint16_t>(word).value_or(0)};
        return id != no_node ? id : throw InputError(in_quotes(word) + " is not a node id from 1 to 65535");
    }
    const std::vector<NodeId> ids = roster.called(word);
    constexpr std::string_view nameless = "node-";  // as Directory::name_of() calls a unit
    if (const std::string plain = plain_name(word); ids.empty() && plain.starts_with(nameless)) {
        if (const auto id = parse_number<std::uint16_t>(plain.substr(nameless.size())); id > 0) {
            return NodeId{id.value()};
        }
    }
    if (ids.empty()) {
        throw InputError(
            fmt::format("this node knows no unit called {}{}", in_quotes(word),
                        roster.members(plain_name(word)).empty()
                            ? ""
                            : fmt::format("; for the zone, write {}{}", zone_prefix, plain_name(word))));
    }
    if (ids.size() > 1) {
        throw InputError(fmt::format("nodes {} and {} are both called {}; give an id",
                                     fmt::underlying(ids[0]), fmt::underlying(ids[1]), in_quotes(word)));
    }
    return ids.front();
}

bool is_spelled_so(std::string_view name, const RosterLog& roster) {
    return std::ranges::any_of(roster.called(name), [&](NodeId unit) {
        return boost::iequals(roster.name_at(unit, end_of_log), trimmed(name));
    });
}

void add_members(const std::vector<std::string>& zones, const RosterLog& roster, Targets& targets) {
    std::set<NodeId> units{targets.units.begin(), targets.units.end()};
    targets.named_units.emplace(units.begin(), units.end());
    for (const std::string& zone : zones) {
        const std::vector<NodeId> members = roster.members(zone);
        if (members.empty()) {
            throw InputError(fmt::format("this node knows no zone called {}", in_quotes(zone)));
        }
        units.insert(members.begin(), members.end());
    }
    targets.units.assign(units.begin(), units.end());
    const std::set<std::string> listed{zones.begin(), zones.end()};
    targets.listed_zones.assign(listed.begin(), listed.end());
    targets.by_name = true;  // so a retry counts once, though a zone may have other members by then
}

std::string with_reason(std::string words, const CommandUpdate& progress, NodeId target) {
    const auto reason = progress.reasons.find(target);
    const bool is_plain = reason == progress.reasons.end() ||
                          std::ranges::count(progress.receipts, Receipt{target, ReceiptState::cancelled}) > 0;
    return is_plain ? std::move(words) : fmt::format("{} ({})", words, printable(reason->second));
}

std::string list_of(const auto& is_wanted, const CommandUpdate& progress, const Directory& directory) {
    std::vector<std::string> names;
    std::size_t count = 0;
    for (const Receipt& receipt : progress.receipts) {
        if (is_wanted(receipt) && ++count <= named_max) {
            names.push_back(with_reason(directory.name_of(receipt.target), progress, receipt.target));
        }
    }
    return fmt::format("{}{}", fmt::join(names, ", "),
                       count > named_max ? fmt::format(" and {} more", count - named_max) : "");
}

}  // namespace

Targets parse_targets(std::string_view list, const RosterLog& roster) {
    std::vector<std::string> words;
    boost::split(words, list, [](char letter) { return letter == ','; });
    Targets targets;
    std::vector<std::string> zones;
    std::set<NodeId> numbered;
    std::set<NodeId> called;
    for (const std::string& word : words) {
        if (const auto fault = minus_sign_fault(word);
            fault && !parse_number<std::int64_t>(trimmed(word)) && !is_spelled_so(word, roster)) {
            throw InputError("the targets have " + *fault);
        }
        const std::string typed = former_name(word);  // the prefix must not count towards a zone's length
        const std::string plain = typed.starts_with(zone_prefix) ? typed : plain_name(word);
        if (!plain.starts_with(zone_prefix)) {
            targets.units.push_back(parse_unit(trimmed(word), roster));
            (parse_number<std::int64_t>(trimmed(word)) ? numbered : called).insert(targets.units.back());
        } else if (zones.emplace_back(plain_name(plain.substr(zone_prefix.size()))).empty()) {
            throw InputError("give the zone's name, as in zone:north");
        }
    }
    targets.by_name = !called.empty();
    if (zones.size() == 1 && targets.units.empty()) {
        targets.zone = zones.front();
    } else if (!zones.empty()) {
        add_members(zones, roster, targets);
    }
    if (targets.by_name) {
        std::ranges::set_difference(numbered, called, std::back_inserter(targets.numbered_units));
    }
    return targets;
}

EntryFilter parse_filter(const std::optional<std::string>& target, const std::optional<std::string>& subject,
                         const RosterLog& roster) {
    EntryFilter filter{.subject = former_name(subject.value_or(""))};
    if (subject && plain_name(*subject).empty()) {
        throw InputError("the subject is empty");
    }
    if (target) {
        Targets targets = parse_targets(*target, roster);
        if (targets.units.size() > 1 || targets.named_units) {
            throw InputError("give one unit or one zone");
        }
        if (const std::string typed = former_name(*target); !targets.zone.empty()) {
            filter.zone =
                typed.starts_with(zone_prefix) ? former_name(typed.substr(zone_prefix.size())) : targets.zone;
        } else {
            filter.unit = targets.units.front();
        }
    }
    return filter;
}

std::string describe_receipts(const CommandUpdate& progress, const Directory& directory) {
    using enum ReceiptState;
    const std::vector<Receipt>& receipts = progress.receipts;
    if (receipts.size() == 1) {
        const auto [target, state, stands_by] = receipts.front();
        return with_reason(
            fmt::format("{}: {}{}", directory.name_of(target),
                        state == cancelled ? "superseded" : name_of(state, receipt_state_names),
                        state == disputed ? ", since two units have that id" : ""),
            progress, target);
    }
    std::string words = fmt::format("{} of {} done", std::ranges::count(receipts, done, &Receipt::state),
                                    std::ranges::count(receipts, false, &Receipt::stands_by));
    for (const auto& [state, lead] : {std::pair{failed, "failed at"},
                                      {disputed, "disputed, since two units have one id, at"},
                                      {delivered, "delivered to"},
                                      {unknown, "no word from"},
                                      {cancelled, "superseded at"}}) {
        const auto has_it = [wanted = state](const Receipt& one) {
            return one.state == wanted && !one.stands_by;
        };
        if (const std::string names = list_of(has_it, progress, directory); !names.empty()) {
            words += fmt::format("; {} {}", lead, names);
        }
    }
    if (const std::string names = list_of(std::mem_fn(&Receipt::stands_by), progress, directory);
        !names.empty()) {
        words += "; not meant for " + names;
    }
    return words;
}

}  // namespace emberline
