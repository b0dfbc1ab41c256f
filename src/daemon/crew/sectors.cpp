#include "daemon/crew/sectors.h"

#include <fmt/format.h>

#include <sstream>

#include "core/base/names.h"
#include "daemon/crew/kind_reader.h"

namespace emberline {

std::string SectorStep::text() const {
    const std::string whom =
        fmt::format(" {} {}", verb == SectorVerb::offer ? "to" : "from", fmt::underlying(other));
    return fmt::format("{} {}{} after {}{}{}", name_of(verb, sector_verb_names), sector,
                       other == no_node ? "" : whom, after, reason.empty() ? "" : ": ", reason);
}

std::optional<SectorStep> sector_step_in(const Entry& entry) {
    const std::string text{entry.payload.begin(), entry.payload.end()};
    std::istringstream words{text};
    SectorStep step;
    std::string verb;
    std::string word;
    std::uint16_t other = 0;
    if (words >> verb >> step.sector >> word && word != "after") {
        words >> other >> word;
    }
    std::getline((words >> step.after).ignore(2), step.reason, '\0');
    step.verb = from_name<SectorVerb>(verb, sector_verb_names).value_or(SectorVerb{});
    step.other = NodeId{other};
    const bool counts =
        entry.subject == sector_subject && entry.verdict == Verdict::applies && is_signed(entry);
    return counts && step.text() == text ? std::optional{step} : std::nullopt;
}

bool Sector::allows(const SectorStep& step, NodeId console) const {
    switch (step.verb) {
        case SectorVerb::offer:
            return holder == console && step.other != console && step.other != no_node;
        case SectorVerb::accept:
            return holder == console || offered_to == console;
        case SectorVerb::seize:
            return (holder == console || holder == step.other) && !step.reason.empty();
        default:
            return holder == console || holder == no_node;
    }
}

bool Sector::may_be_seized(NodeId console, std::optional<LogIndex> shown) const {
    return holder == console || holder == no_node || (shown ? shown == index : tenures == 1);
}

bool Sector::is_as_asked(const SectorStep& step, NodeId console) const {
    if (step.verb == SectorVerb::offer) {
        return offered_to == step.other || holder == step.other;
    }
    return step.verb == SectorVerb::release ? holder != console : holder == console && offered_to == no_node;
}

std::string Sector::in_words(const Directory& names) const {
    if (holder == no_node) {
        return "is free";
    }
    return fmt::format("is held by {}{}{}", names.name_of(holder),
                       seized_from == no_node ? ""
                                              : fmt::format(", which seized it from {} ({})",
                                                            names.name_of(seized_from), reason),
                       offered_to == no_node ? "" : ", and offered to " + names.name_of(offered_to));
}

void Sectors::add(const Entry& entry) {
    const std::optional<SectorStep> step = sector_step_in(entry);
    Sector sector = step ? find(step->sector) : Sector{};
    if (!step || step->after < std::max(sector.index, incident_) || step->after >= entry.index ||
        !sector.allows(*step, entry.console)) {
        dropped_.insert(entry.index);
        return;
    }
    const NodeId holder = step->verb == SectorVerb::release ? no_node : entry.console;
    if (holder != sector.holder) {
        sector = {.holder = holder,
                  .seized_from = step->verb == SectorVerb::seize ? sector.holder : no_node,
                  .reason = step->reason,
                  .tenures = sector.tenures + (holder == no_node ? 0 : 1)};
    }
    sector.offered_to = step->verb == SectorVerb::offer ? step->other : no_node;
    sector.index = entry.index;
    sectors_[step->sector] = std::move(sector);
}

Sector Sectors::find(const std::string& name) const {
    const auto sector = sectors_.find(name);
    return sector == sectors_.end() ? Sector{} : sector->second;
}

}  // namespace emberline
