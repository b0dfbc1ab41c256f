#pragma once

#include <set>
#include <utility>

#include "core/service/census/census_round.h"
#include "core/service/census/census_table.h"
#include "core/service/census/link_map.h"
#include "core/transport/transport.h"

namespace emberline {

// Finds out which units answer, and what has changed at each. A console calls one only while somebody looks,
// so a mesh that nobody watches pays nothing. docs/maintainers/receipts.md has the rules.
class Census final : public HelloFeed, public SurveyFeed {
public:
    struct Host {
        const NodeConfig& config;
        GossipStore& gossip;
        std::function<std::optional<UnitReport>()> own_report;  // nothing if another unit has its id
        std::function<TransportStatus(Instant)> radio;
        std::function<std::vector<NodeId>(Instant)> necks = [](Instant) { return std::vector<NodeId>{}; };
        // Of every answer that passes. False if that unit has been replaced or retired.
        std::function<bool(NodeId, UnitIdentity)> check_identity = [](NodeId, UnitIdentity) { return true; };
        // A census has taken this unit's identity, or its own has fetched them all.
        std::function<void(UnitIdentity)> on_told = [](UnitIdentity) {};
        std::function<std::vector<NodeId>()> units = [] { return std::vector<NodeId>{}; };  // on the roster
        std::function<SurveyedNode(Instant)> own_links = [](Instant) { return SurveyedNode{}; };
    };

    // The references outlive it.
    Census(Host host, Seed seed) : host_(std::move(host)), random_(seed) {}

    // Calls a census as soon as the air is free of others, unless the last one is recent.
    void want(Instant now, Stamp mesh_time, bool eager);
    [[nodiscard]] bool is_wanted() const { return wanted_since_.has_value(); }
    // Asks who answers from now on, however recent the last census is.
    void call_roll(Stamp mesh_time) { roll_since_ = mesh_time; }
    // Those who have, rising. Nothing before a call, and until its census has ended.
    [[nodiscard]] std::optional<std::vector<NodeId>> roll() const;
    // Calls a census of links as soon as the air is free of others, and the table has had one.
    void want_links(Instant now, Stamp mesh_time);
    void want_survey() override { wants_survey_ = true; }
    [[nodiscard]] bool is_surveying(Instant now, Stamp mesh_time) const override {
        return latest_.only_links && is_under_way(now, mesh_time);
    }
    [[nodiscard]] std::vector<SurveyedNode> take_survey() override { return std::exchange(new_links_, {}); }
    // Calls one that any other may end.
    void fetch_identities(Instant now, Stamp mesh_time);
    [[nodiscard]] bool is_under_way(Instant now, Stamp mesh_time) const;
    // A receipt brought it.
    void hear_state(Stamp mesh_time, NodeId unit, const DatedState& state);
    // Call it about once a second.
    void look(Instant now, Stamp mesh_time);
    void hear_notice(Stamp mesh_time, const Notice& notice);

    [[nodiscard]] Bytes rider(Instant now, Stamp mesh_time) override;
    void hear_rider(Instant now, Stamp mesh_time, NodeId sender, BootId boot, ByteView bytes) override;
    // The carrier was busy, so the frame that this node last made was not sent.
    void on_send_skipped(Instant now);
    [[nodiscard]] std::optional<Instant> hello_due() const override;
    [[nodiscard]] bool wants_own_slot(Instant now) const override;

    [[nodiscard]] const CensusTable& table() const { return table_; }
    void forget_reports() { table_.forget_reports(); }
    // All but its last command.
    [[nodiscard]] UnitStatus status_of(NodeId unit, Stamp mesh_time) const;
    [[nodiscard]] const auto& neighbours() const { return neighbours_; }  // of the last minutes
    [[nodiscard]] LinkSurvey links(Stamp mesh_time) const;

private:
    // The last that a caller, this console or another, has said of its census.
    struct Word {
        CensusCall call;
        Stamp at = 0;
        bool is_gathering = false;
    };

    struct Heard {
        BootId boot{};
        Instant at;
    };

    void call_if_wanted(Instant now, Stamp mesh_time);
    void call_for_links_if_wanted(Instant now, Stamp mesh_time);
    void join(Instant now, Stamp mesh_time, const CensusCall& call);
    [[nodiscard]] Answers answer_to(Instant now, const CensusCall& call, bool is_first_answer);
    void drop_replaced(Answers& answers) const;
    void gather(Instant now, const Answers& answers);
    void note_holder(Instant now, NodeId sender, const CensusPiggyback& rider);
    [[nodiscard]] std::optional<Instant> due() const;
    [[nodiscard]] Duration quiet_needed(Instant now) const;
    [[nodiscard]] bool may_end_census() const;
    [[nodiscard]] bool is_anothers_under_way(Instant now, Stamp mesh_time) const;
    [[nodiscard]] bool gives_way(Stamp mesh_time, bool is_second_call) const;
    [[nodiscard]] bool still_holds(Stamp called, Stamp mesh_time) const;
    [[nodiscard]] bool has_newly_silent() const;
    void keep_the_air(Instant now, Stamp mesh_time);
    void finish(Stamp mesh_time, bool is_cut_short);
    void finish_links(Stamp mesh_time, bool is_cut_short);
    [[nodiscard]] std::optional<Duration> age_of(Stamp then, Stamp mesh_time) const;
    void share(CensusResult result);
    void note(const CensusResult& result);
    [[nodiscard]] std::size_t nodes() const;

    Host host_;
    Random random_;
    std::optional<CensusRound> round_;
    Bytes said_;
    Instant said_at_ = Instant::min();
    bool must_say_again_ = false;
    CensusCall latest_;  // that this node has answered
    std::optional<UnitReport> told_;
    std::set<Stamp> told_at_;  // the calls at which it stood by that
    std::optional<Instant> booted_;
    std::optional<UnitIdentity> telling_;  // in its latest answer, until that is on its way

    std::map<NodeId, std::uint8_t> holders_;  // neighbours that have more answers, with their last serials

    CensusTable table_;
    std::map<NodeId, DatedState> receipted_;
    Instant looked_at_ = Instant::min();
    CensusCall own_finished_;
    Stamp own_ended_at_ = 0;
    Stamp cut_short_ = 0;                // its last call whose time ran out while answers still came
    bool misses_units_ = false;          // that census did, which the one before had heard
    std::optional<Stamp> first_call_;    // if its last call only repeated that one
    bool is_awaited_ = false;            // somebody waits for the table
    std::optional<Stamp> wanted_since_;  // a census must be this recent
    Stamp roll_since_ = 0;
    std::optional<Answers> gathered_;  // while its own call is being answered
    Instant last_answer_;
    Instant awake_at_;
    std::optional<Stamp> kept_air_at_;  // when it last said that it was gathering those
    Word word_;
    Stamp gives_way_until_ = 0;

    std::map<NodeId, Heard> neighbours_;
    bool wants_links_ = false;   // for somebody to look at
    bool wants_survey_ = false;  // the same, to plan slots by
    std::vector<SurveyedNode> links_;
    std::vector<SurveyedNode> new_links_;
    Stamp links_at_ = 0;
    Stamp links_ended_ = 0;  // the last call for links that is over, at any console
};

}  // namespace emberline
