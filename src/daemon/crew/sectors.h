// Who holds each sector. It follows from the log's order alone, so every console finds the same holder at
// each index, and a sector never has two.
#pragma once

#include <map>
#include <set>

#include "core/entry/entry.h"
#include "core/port/directory.h"

namespace emberline {

inline constexpr std::string_view sector_subject = "sector";

enum class SectorVerb : std::uint8_t { take, offer, accept, release, seize };
inline constexpr std::array<std::string_view, 5> sector_verb_names{"take", "offer", "accept", "release",
                                                                   "seize"};

// As "offer sector-3 to 2 after 212", or "seize sector-3 from 1 after 212: truck burnt".
struct SectorStep {
    SectorVerb verb{};
    std::string sector;  // a plain name
    NodeId other{};      // to whom it is offered, or from whom it is seized
    // Its console knew the log so far. So a step that was held up counts for nothing if the sector has had
    // another since, or a new incident has begun.
    LogIndex after = 0;
    std::string reason;

    [[nodiscard]] std::string text() const;
};
// Nothing unless every console reads the entry as one.
[[nodiscard]] std::optional<SectorStep> sector_step_in(const Entry& entry);

struct Sector {
    NodeId holder{};
    NodeId offered_to{};
    NodeId seized_from{};  // by its holder
    std::string reason;    // for that
    LogIndex index = 0;    // of its last step that counted
    unsigned tenures = 0;  // times that it has got a holder in this incident

    // Its console may repeat any step, since that ends whatever it still has on the way.
    [[nodiscard]] bool allows(const SectorStep& step, NodeId console) const;
    // A crew seizes from the holder that it saw, at the step `shown`. With none it can only mean the first.
    [[nodiscard]] bool may_be_seized(NodeId console, std::optional<LogIndex> shown) const;
    [[nodiscard]] bool is_as_asked(const SectorStep& step, NodeId console) const;
    // As "is held by truck-1, and offered to truck-2".
    [[nodiscard]] std::string in_words(const Directory& names) const;
};

class Sectors {
public:
    explicit Sectors(LogIndex incident_began_at = 0) : incident_(incident_began_at) {}

    // Takes the incident's entries in order.
    void add(const Entry& entry);
    [[nodiscard]] bool has_dropped(LogIndex step) const { return dropped_.contains(step); }
    [[nodiscard]] Sector find(const std::string& name) const;
    [[nodiscard]] const std::map<std::string, Sector>& all() const { return sectors_; }

private:
    LogIndex incident_;
    std::map<std::string, Sector> sectors_;
    std::set<LogIndex> dropped_;
};

}  // namespace emberline
