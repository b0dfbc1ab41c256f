#include "daemon/crew/errand.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>

#include "daemon/http/bad_input.h"
#include "table/text.h"

namespace emberline {
namespace {

// Takes a submission's one answer, with no connection in between.
class InnerExchange final : public Exchange, public std::enable_shared_from_this<InnerExchange> {
public:
    InnerExchange(boost::asio::io_context& loop, std::function<void(ErrandEnd)> then)
        : timer_(loop), then_(std::move(then)) {}

    void reply(HttpResponse response) override {
        if (!then_) {
            return;
        }
        const auto answer = nlohmann::json::parse(response.body);
        const nlohmann::json index = answer.value("index", nlohmann::json{});
        ErrandEnd end{index.is_null() ? 0 : index.get<LogIndex>(), answer.value("error", ""),
                      answer.value("message", "")};
        end.refusal = end.error.empty() ? std::nullopt : std::optional{std::move(response)};
        timer_.cancel();
        boost::asio::post(timer_.get_executor(), std::exchange(release_, {}));
        boost::asio::post(timer_.get_executor(), std::bind_front(std::exchange(then_, {}), std::move(end)));
    }
    void hold(std::function<void()> on_end) override { release_ = std::move(on_end); }
    void after(std::chrono::milliseconds delay, std::function<void()> action) override {
        timer_.expires_after(delay);
        timer_.async_wait(
            [self = shared_from_this(), action = std::move(action)](boost::system::error_code error) {
                if (!error && self->then_) {
                    action();
                }
            });
    }
    void set_bounded_as(std::string_view /*content_type*/) override {}
    void stream(std::string /*lines*/, std::function<void()> /*on_sent*/) override { abort(); }
    void end_stream() override { abort(); }
    void abort() override { require(false, "a submission has one whole answer"); }
    [[nodiscard]] bool may_have_left() const override { return false; }

private:
    boost::asio::steady_timer timer_;
    std::function<void(ErrandEnd)> then_;
    std::function<void()> release_ = [] {};
};

}  // namespace

LogIndex last_index(const std::vector<ErrandEnd>& ends) {
    return ends.empty() ? 0 : std::ranges::max_element(ends, {}, &ErrandEnd::index)->index;
}

std::optional<HttpResponse> first_refusal(const std::vector<ErrandEnd>& ends) {
    const auto lost = std::ranges::find_if(
        ends, [](const ErrandEnd& end) { return end.refusal && end.error != "overtaken"; });
    if (lost != ends.end() && lost->error == "expired") {
        return error_response(HttpStatus::timed_out, "timed_out", "it could not go out in time; ask again");
    }
    return lost == ends.end() ? std::nullopt : lost->refusal;
}

void Errands::send(const HttpRequest& cause, Errand errand, std::function<void(ErrandEnd)> then) const {
    HttpRequest request = cause;
    request.body = std::move(errand.text);
    request.query = std::move(errand.options);
    request.query.emplace("require_proof", "true");
    for (const char* const name : {"given", "giver", "timeout_s"}) {
        const auto [first, last] = cause.query.equal_range(name);
        request.query.insert(first, last);
    }
    if (const auto wait = cause.query.find("timeout_s");
        errand.is_patient && wait != cause.query.end() &&
        parse_number<double>(wait->second) > expiry_default.count() * host_.config().radio.slowdown) {
        request.query.emplace("expiry_s", wait->second);
    }
    const auto inner = std::make_shared<InnerExchange>(host_.loop(), std::move(then));
    refusing_bad_input(*inner, [&] { submit_(request, inner, errand.amend); });
}

void Errands::send_all(const HttpRequest& cause, std::vector<Errand> errands,
                       const std::function<void(std::vector<ErrandEnd>)>& then) const {
    const auto ends = std::make_shared<std::vector<ErrandEnd>>(errands.size());
    const auto left = std::make_shared<std::size_t>(errands.size());
    for (std::size_t place = 0; place < errands.size(); ++place) {
        send(cause, std::move(errands[place]), [=](ErrandEnd end) {
            ends->at(place) = std::move(end);
            if (--*left == 0) {
                then(std::move(*ends));
            }
        });
    }
    if (errands.empty()) {
        then({});
    }
}

}  // namespace emberline
