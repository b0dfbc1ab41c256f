#pragma once

#include <array>

#include "core/base/random.h"
#include "core/service/roster/disputes.h"

namespace emberline {

inline constexpr const char* introduced_key = "introduced";

// Sees that the mesh hears of this installation once, so that a second one is disputed before any command
// names it. A whole field cannot flood, so a new console calls a census for all. A unit that no census has
// taken floods its identity, in one of a few places that all share. While those are all taken, consoles call
// another census.
class Introduction {
public:
    static constexpr std::size_t places = 4;

    struct Outlook {
        std::optional<UnitIdentity> identity;  // nothing unless the roster has this unit
        bool is_in_touch = false;              // it has caught up, and its order runs, with a console
        bool is_in_census = false;
        LogIndex tip = 0;
        Duration stretch{};
    };

    Introduction(NodeId self, Role role, Disputes& disputes, GossipStore& gossip, const Records& records,
                 WriteQueue& writes, Seed seed);

    // Call it about once a second. True if this console should call a census now.
    [[nodiscard]] bool look(Instant now, Stamp mesh_time, const Outlook& outlook);
    // A census has taken this unit's identity.
    void on_told(UnitIdentity identity);

    [[nodiscard]] static bool is_its(const NoticeKey& key);
    void hear(Stamp mesh_time, const Notice& notice);

private:
    [[nodiscard]] bool has_waited(Instant now, const Outlook& outlook);
    [[nodiscard]] std::vector<std::size_t> free_places(Stamp mesh_time) const;
    void flood(Stamp mesh_time, UnitIdentity identity);

    NodeId self_;
    Role role_;
    Disputes& disputes_;
    GossipStore& gossip_;
    WriteQueue& writes_;
    Random random_;
    std::optional<UnitIdentity> told_;
    std::optional<Notice> flooded_;  // another may yet take its place
    std::array<std::optional<Stamp>, places> taken_at_;
    std::optional<Instant> due_;
    LogIndex tip_ = 0;
    Instant busy_until_;
    Instant next_census_;
};

}  // namespace emberline
