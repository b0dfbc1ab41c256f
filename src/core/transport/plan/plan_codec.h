// What a survey and a plan put on the air.
#pragma once

#include <map>

#include "core/replica/gossip_store.h"
#include "core/transport/plan/field_model.h"

namespace emberline {

// A plan as the mesh gets it. Each page stands alone, so a node may have its own and no other.
struct FieldPlan {
    int rate = 0;        // fragments a second through the narrowest cut
    int usual_rate = 0;  // and into the median node
    NodeId narrowest{};  // a node behind that cut
    std::size_t behind = 0;
    std::map<NodeId, SlotSet> slots;
    bool operator==(const FieldPlan&) const = default;
};

inline constexpr std::size_t plan_pages_max = 16;

// The node's id is left out. Signals are rounded to whole decibels.
[[nodiscard]] Bytes encode_links(const SurveyedNode& node);
[[nodiscard]] std::optional<SurveyedNode> decode_links(NodeId id, ByteView bytes);

// Of two plans, that of the later survey wins each page, and then that of the higher caller.
[[nodiscard]] std::vector<Notice> plan_notices(const FieldPlan& plan, Stamp surveyed, NodeId caller);
// Says that the field has changed since the plan of that version. All who say so post the same notice.
inline constexpr NoticeKey outdated_plan_key{Topic::slot_plan, no_node, plan_pages_max};
[[nodiscard]] bool is_plan_notice(const Notice& notice);
[[nodiscard]] std::optional<FieldPlan> read_plan_page(const Notice& notice);

}  // namespace emberline
