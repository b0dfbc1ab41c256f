#pragma once

#include "core/service/census/census_codec.h"

namespace emberline {

// What censuses have told a console since it started. Times are those of their calls.
class CensusTable {
public:
    struct Row {
        Stamp heard = 0;
        Stamp reported = 0;  // `report` is what it would have said then; 0 if it is not known
        UnitReport report;
    };

    // Answers of a census, which may be under way.
    void take(const CensusCall& call, const Answers& answers, bool has_reports = true);
    void forget_reports();
    // A second call only gives those who missed `first_call` another chance.
    void finish(const CensusCall& call, std::optional<Stamp> first_call = std::nullopt) {
        finished_before_ = call.at > finished_ ? finished_ : finished_before_;
        finished_ = std::max(finished_, call.at);
        heard_since_ = std::max(heard_since_, first_call.value_or(call.at));
    }

    [[nodiscard]] const std::map<NodeId, Row>& rows() const { return rows_; }
    [[nodiscard]] Stamp finished() const { return finished_; }  // 0 if none has
    [[nodiscard]] Stamp finished_before() const { return finished_before_; }
    [[nodiscard]] bool has_answered(NodeId unit) const;  // the last census, or one under way
    // Through when it has the reports of all who answered the last census.
    [[nodiscard]] Stamp reported() const;

private:
    std::map<NodeId, Row> rows_;
    Stamp finished_ = 0;
    Stamp finished_before_ = 0;
    Stamp heard_since_ = 0;
};

}  // namespace emberline
