#pragma once

#include "core/disk/write_queue.h"
#include "core/replica/gossip_store.h"
#include "core/service/event/event.h"

namespace emberline {

inline constexpr const char* own_events_prefix = "event/own/";
inline constexpr const char* heard_events_prefix = "event/heard/";

// A list of events that outlives a restart, with a record for each.
class SavedEvents {
public:
    struct Item : HeldEvent {
        EventCursor cursor{};
        bool is_spread = false;  // a bulletin has named it for long enough
        bool is_past = false;    // as in HeardEvent
        AdminNumber orders =
            0;  // of the authority's, so many were known to leave its unit in when it was raised
        bool may_be_revoked = false;  // by a later one that this console has yet to hear of
        // The rest is not saved.
        WriteId write = 0;
        std::optional<Instant> due;  // to be sent
        std::size_t tries = 0;
        std::optional<NoticeKey> bulletin;  // that names it, and stands
        Duration told{};                    // when that came, in this boot's running time
        bool is_awaited = false;            // its unit repeats it until the next bulletin names it
    };
    using Items = std::map<std::uint64_t, Item>;  // oldest first

    SavedEvents(std::string prefix, const Records& records, WriteQueue& writes, Instant now);

    Item& add(Instant now, const UnitEvent& event, EventCursor cursor = {},
              std::optional<AdminNumber> orders = std::nullopt);
    WriteId save(std::uint64_t number, const Item& item);
    void erase(Items::iterator item);
    [[nodiscard]] Items::iterator find(const UnitEvent& event);
    [[nodiscard]] Items& items() { return items_; }
    [[nodiscard]] const Items& items() const { return items_; }

private:
    std::string prefix_;
    WriteQueue& writes_;
    Items items_;
};

}  // namespace emberline
