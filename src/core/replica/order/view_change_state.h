#pragma once

#include <utility>

#include "core/replica/gossip_store.h"
#include "core/replica/order/barred.h"
#include "core/replica/order/go_on_record.h"
#include "core/replica/order/new_boots.h"
#include "core/replica/order/quorum.h"

namespace emberline::ordering {

// "This boot of this console is live, and wants a source index." A live boot outbids any other.
struct Request {
    std::uint64_t bid = 0;
    BootId boot{};
    bool can_wait = false;  // it has just restarted, and has nothing to send
    bool is_new = false;    // it has just started with an empty disk, so it knows of no strikes
    bool is_withdrawn = false;
    bool is_put_off = false;  // by this node, which has heard of many such boots
};

// "My source has no messages in this view but these." A restarted console speaks for its last boot.
struct Testimony {
    Watermark last;
    bool is_running = false;  // the source itself says so, and wants a source index in the next view too
};

// "This source has answered no challenge since then." Its console denies that, if it can.
struct Absence {
    Stamp since = 0;
    unsigned distance = 0;  // of the witness from the console, in frames; 0 for a neighbour
    bool is_denied = false;
};

// "These voters seem lost." Each answers if it is not, and other nodes volunteer.
struct Call {
    std::uint64_t number = 0;
    VoterSet voter_indexes = 0;
};

// From one node to each voter.
using Hops = std::array<std::uint8_t, voters_max>;

// An answer to a call, or a move. Call 0 stands while a view has empty voter indexes.
struct Offer {
    // The drawback of a voter that can never confirm, and so resigns. No volunteer's is as great.
    static constexpr std::uint64_t resignation = 1U << 20U;

    std::uint64_t call = 0;
    BootId boot{};
    std::uint64_t drawback = 0;  // the least is preferred
    std::optional<Hops> place;   // a voter would give way to a better one, and any other node would move in
    Stamp made_at = 0;           // in mesh time, roughly
};

// A promise outlives its boot, so a voter that waits in a ballot says this often that it still runs.
inline constexpr Duration life_sign_gap = std::chrono::seconds{20};
// One may be lost, and the next one late.
inline constexpr Duration life_sign_awaited = 5 * life_sign_gap / 2;

// An order to go on, as it bears on this view.
struct GoOn {
    std::uint64_t serial = 0;
    VoterSet gone = 0;
    NodeId stand_in = no_node;  // if all are gone: it answers as voter 0, and nobody else's answers count
    // The gone are a majority, and may be running. So the rest vote among themselves, in a ballot that stands
    // and falls with the order. Any other order is safe just because it shares the view's ballot.
    bool has_own_ballot = false;

    // Equal for two orders that leave the same nodes to vote.
    [[nodiscard]] std::uint64_t electorate() const {
        return static_cast<std::uint64_t>(stand_in) << 32U | gone;
    }
};

// Ordering's notices about the newest view, decoded. What is outdated depends only on the view and on the
// notices themselves, so gossip stores converge and fall silent.
class ViewChangeState {
public:
    using Refusal = std::function<bool(const Decision&)>;

    // It takes no decision that `refuses` holds for.
    ViewChangeState(GossipStore& gossip_store, View view, GoOnReader read_go_on = {}, Refusal refuses = {});

    void start_view(const View& view);
    void hear(const Notice& notice);
    [[nodiscard]] bool has_news() const { return news_; }
    void set_news() { news_ = true; }
    [[nodiscard]] bool take_news() { return std::exchange(news_, false); }

    void set_barred(const Barred& barred);
    [[nodiscard]] const Barred& barred() const { return barred_; }
    void list_console(NodeId console) { listed_consoles_.insert(console); }
    // All that it knows of, revoked ones included.
    [[nodiscard]] std::set<NodeId> consoles() const;

    void set_stretch(Duration stretch) { stretch_ = stretch; }
    void set_mesh_time(Stamp mesh_time) { mesh_time_ = mesh_time; }
    // It is so new that its node should still be running.
    [[nodiscard]] bool is_fresh(const Offer& offer) const;

    void post(const Decision& decision);
    // Forgets a decision that is refused by now. The view stays open to another.
    void review_decision();
    // Proposals, promises and acceptances go to the open ballot, and are read from it.
    void post(const Proposal& proposal);
    void post(NodeId voter, const Promise& promise);
    // All consoles sign as no_node, so that their notices merge into one.
    void post(NodeId voter, const Acceptance& acceptance);
    void post(NodeId console, const Request& request);
    void post(NodeId console, const Testimony& testimony);
    void post(NodeId console, const Absence& absence);
    void post(const Call& call);
    // "Some node has ordered so many messages, in this view." Nodes of earlier views carry this too.
    void post_progress(std::uint64_t messages) { say(Topic::testimony, no_node, messages, {}); }
    [[nodiscard]] bool knows_of_more_than(std::uint64_t messages) const {
        return progress_heard_ > Progress{view_.number, messages};
    }
    void post_life_sign(NodeId voter);
    // "I am not gone, and the standing order leads nowhere that I can follow." A majority of these voids it.
    void post_objection(NodeId voter);
    void post(NodeId node, const Offer& offer);

    [[nodiscard]] const View& view() const { return view_; }
    [[nodiscard]] const std::optional<Decision>& decision() const { return facts_.decision; }
    // What a quorum has accepted. It becomes the decision once some node announces it.
    [[nodiscard]] const std::optional<Proposal>& chosen() const { return open_box().chosen; }
    // Only those that vote in an order's own ballot announce its choice, or the mesh could move to a view
    // whose voters are dead.
    [[nodiscard]] bool may_announce(NodeId node) const;
    [[nodiscard]] Ballot saved_by_console() const { return open_box().saved_by_console; }
    [[nodiscard]] const std::optional<Proposal>& proposal() const { return open_box().proposal; }
    [[nodiscard]] const std::optional<Proposal>& proposal_of_view() const { return facts_.view_box.proposal; }
    [[nodiscard]] const std::map<VoterIndex, Promise>& promises() const { return open_box().promises; }
    [[nodiscard]] const std::map<VoterIndex, Acceptance>& acceptances() const {
        return open_box().acceptances;
    }
    [[nodiscard]] const std::map<NodeId, Request>& requests() const { return facts_.requests; }
    [[nodiscard]] const std::map<SourceIndex, Testimony>& testimonies() const { return facts_.testimonies; }
    [[nodiscard]] const std::map<SourceIndex, Absence>& absences() const { return facts_.absences; }
    // As OrderFeed's.
    [[nodiscard]] std::optional<VoterIndex> addressee(const Notice& notice) const;
    // It grows with each promise, acceptance and sign of life from that voter.
    [[nodiscard]] std::uint64_t times_heard(VoterIndex voter_index) const {
        return open_box().times_heard.at(voter_index);
    }
    [[nodiscard]] const Call& call() const { return facts_.call; }
    // Those that have been called since this node learnt who is barred. Earlier answers may be from the lost.
    [[nodiscard]] VoterSet called_since_bar() const {
        return facts_.call.number > facts_.call_at_bar ? facts_.call.voter_indexes : 0;
    }
    [[nodiscard]] const std::map<NodeId, Offer>& offers() const { return facts_.offers; }
    [[nodiscard]] VoterSet resigned() const { return facts_.resigned; }
    // The offers of nodes that have no voter index, the best first.
    [[nodiscard]] std::vector<std::pair<NodeId, Offer>> ranked_volunteers() const;
    [[nodiscard]] const std::optional<GoOn>& go_on() const { return facts_.go_on; }
    // Of the newest order, even a void one.
    [[nodiscard]] std::uint64_t go_on_serial() const { return facts_.newest_go_on.value_or(GoOn{}).serial; }
    // The serial of the order whose own ballot is open, or 0 while the view's is.
    [[nodiscard]] std::uint64_t open_ballot() const {
        return facts_.go_on && facts_.go_on->has_own_ballot ? facts_.go_on->serial : 0;
    }
    [[nodiscard]] NodeId stand_in() const { return facts_.go_on.value_or(GoOn{}).stand_in; }
    // Under which voter index that node answers in the open ballot.
    [[nodiscard]] std::optional<VoterIndex> voter_index_of(NodeId node) const;
    // There is an order to go on, and these are all the voters that it leaves.
    [[nodiscard]] bool are_all_survivors(VoterSet voter_indexes) const;
    // Counts the promises or acceptances for which `counts(voter index, answer)` holds.
    template <typename Answer>
    [[nodiscard]] Quorum quorum_of(const std::map<VoterIndex, Answer>& answers, const auto& counts) const {
        Quorum quorum{view_};
        VoterSet counted = 0;
        for (const auto& [voter_index, answer] : answers) {
            if (counts(voter_index, answer)) {
                quorum.add(answer.memory);
                counted |= bit(voter_index);
            }
        }
        if (are_all_survivors(counted)) {
            quorum.waive();
        }
        return quorum;
    }
    [[nodiscard]] std::uint64_t latest_round_number() const;
    // The promises to that round.
    [[nodiscard]] Quorum latest_round() const;
    // So many voters have frozen that nothing more can become stable in this view.
    [[nodiscard]] bool is_view_frozen() const {
        return facts_.go_on || view_.voters.size() - promises().size() < view_.majority();
    }
    // A decision was heard that ends another view of this number.
    [[nodiscard]] bool has_conflict() const { return conflict_; }

private:
    using Progress = std::pair<std::uint64_t, std::uint64_t>;  // a view, and the messages ordered

    struct BallotBox {
        std::optional<Proposal> chosen;
        Ballot saved_by_console;
        std::optional<Proposal> proposal;
        std::map<VoterIndex, Promise> promises;
        std::map<VoterIndex, Acceptance> acceptances;
        std::array<std::uint64_t, founders_max> times_heard{};
    };
    struct Facts {
        std::optional<Decision> decision;
        BallotBox view_box;
        BallotBox order_box;
        std::map<NodeId, Request> requests;
        std::map<SourceIndex, Testimony> testimonies;
        std::map<SourceIndex, Absence> absences;
        std::optional<GoOn> newest_go_on;
        std::optional<GoOn> go_on;                       // the same, unless it is void
        std::map<VoterIndex, std::uint64_t> objections;  // to which serial
        Call call;
        std::uint64_t call_at_bar = 0;
        std::map<NodeId, Offer> offers;
        VoterSet resigned = 0;
    };

    [[nodiscard]] const BallotBox& open_box() const {
        return open_ballot() == 0 ? facts_.view_box : facts_.order_box;
    }
    [[nodiscard]] std::uint64_t detail_of_votes() const;
    void drop_order_box();
    void say_vote(Topic topic, NodeId author, std::uint64_t round, Bytes body);
    void say(Topic topic, NodeId author, std::uint64_t version, Bytes body);
    // Posts a notice that was read to its end, and says whether it is news.
    bool keep(const Notice& notice, const BitReader& body);
    void hear_decision(const Notice& notice);
    void hear_vote(const Notice& notice);
    void hear_go_on(const Notice& notice);
    void hear_life_sign(const Notice& notice);
    void say_life_sign(NodeId voter, std::optional<std::uint64_t> objection);
    void follow_go_on();
    void hear_progress(const Notice& notice);
    void hear_request(const Notice& notice);
    void hear_testimony(const Notice& notice);
    void hear_absence(const Notice& notice);
    void hear_call(const Notice& notice);
    void hear_offer(const Notice& notice);
    void count_acceptances(BallotBox& box);

    GossipStore& gossip_store_;
    GoOnReader read_go_on_;
    Refusal refuses_;
    View view_;
    Facts facts_;
    Barred barred_;
    std::set<NodeId> listed_consoles_;  // in the bundle
    NewBoots new_boots_;
    Progress progress_heard_;
    Duration stretch_{};
    Stamp mesh_time_ = 0;
    bool news_ = true;
    bool conflict_ = false;
};

}  // namespace emberline::ordering
