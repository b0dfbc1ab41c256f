#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "core/entry/entry.h"

namespace emberline {

// Rising ids. Copies share them, and so does a part that is the whole, so a thousand entries to one zone hold
// one list.
class UnitList {
public:
    UnitList() = default;
    explicit UnitList(std::vector<NodeId> rising)
        : ids_(rising.empty() ? nullptr : std::make_shared<const std::vector<NodeId>>(std::move(rising))) {}

    [[nodiscard]] std::span<const NodeId> ids() const { return ids_ ? *ids_ : std::span<const NodeId>{}; }
    [[nodiscard]] std::size_t size() const { return ids().size(); }
    [[nodiscard]] bool empty() const { return !ids_; }

    [[nodiscard]] UnitList operator&(const UnitList& other) const {
        return empty() || ids_ == other.ids_ ? *this : combined(other, std::ranges::set_intersection);
    }
    [[nodiscard]] UnitList operator|(const UnitList& other) const {
        if (empty() || ids_ == other.ids_) {
            return other;
        }
        return other.empty() ? *this : combined(other, std::ranges::set_union);
    }
    [[nodiscard]] UnitList operator-(const UnitList& other) const {
        if (ids_ == other.ids_) {
            return {};
        }
        return other.empty() ? *this : combined(other, std::ranges::set_difference);
    }
    // Those of its ids.
    [[nodiscard]] UnitList part(std::vector<NodeId> rising) const {
        return rising.size() == size() ? *this : UnitList{std::move(rising)};
    }

private:
    [[nodiscard]] UnitList combined(const UnitList& other, const auto& operation) const {
        std::vector<NodeId> result;
        operation(ids(), other.ids(), std::back_inserter(result));
        return part(std::move(result));
    }

    std::shared_ptr<const std::vector<NodeId>> ids_;
};

// How an entry fares at the units where it has been judged.
struct UnitFates {
    UnitList stands;
    UnitList superseded;
    UnitList unsure;

    void add(const UnitFates& more) {
        *this = {stands | more.stands, superseded | more.superseded, unsure | more.unsure};
    }
    [[nodiscard]] std::size_t size() const { return stands.size() + superseded.size() + unsure.size(); }
};

}  // namespace emberline
