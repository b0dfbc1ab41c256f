#include "daemon/http/inner_exchange.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <sstream>

#include "daemon/http/bad_input.h"

namespace emberline {
namespace {

class InnerExchange final : public Exchange, public std::enable_shared_from_this<InnerExchange> {
public:
    InnerExchange(boost::asio::io_context& loop, std::function<void(std::string_view)> on_line,
                  std::function<void(std::optional<HttpResponse>)> on_end)
        : timer_(loop), on_line_(std::move(on_line)), on_end_(std::move(on_end)) {}

    void reply(HttpResponse response) override {
        if (response.status != HttpStatus::ok) {
            return end(std::move(response));
        }
        hand_over(response.body);
        end(std::nullopt);
    }

    void hold(std::function<void()> on_end) override { release_ = std::move(on_end); }

    void after(std::chrono::milliseconds delay, std::function<void()> action) override {
        timer_.expires_after(delay);
        timer_.async_wait(
            [self = shared_from_this(), action = std::move(action)](boost::system::error_code error) {
                if (!error) {
                    refusing_bad_input(*self, action);
                }
            });
    }

    void set_bounded_as(std::string_view /*content_type*/) override {}

    void stream(std::string lines, std::function<void()> on_sent) override {
        if (on_end_) {
            hand_over(lines);
            boost::asio::post(timer_.get_executor(),
                              [self = shared_from_this(), on_sent = std::move(on_sent)] {
                                  refusing_bad_input(*self, on_sent);
                              });
        }
    }

    void end_stream() override { end(std::nullopt); }

    void abort() override {
        end(error_response(HttpStatus::unavailable, "refilling", "this node cannot read all of its log yet"));
    }

    [[nodiscard]] bool may_have_left() const override { return false; }

private:
    void hand_over(const std::string& lines) {
        std::istringstream text{lines};
        for (std::string line; std::getline(text, line);) {
            on_line_(line);
        }
    }

    void end(std::optional<HttpResponse> refusal) {
        timer_.cancel();
        if (release_) {
            boost::asio::post(timer_.get_executor(), std::exchange(release_, {}));
        }
        if (on_end_) {
            boost::asio::post(timer_.get_executor(),
                              std::bind_front(std::exchange(on_end_, {}), std::move(refusal)));
        }
    }

    boost::asio::steady_timer timer_;
    std::function<void(std::string_view)> on_line_;
    std::function<void(std::optional<HttpResponse>)> on_end_;
    std::function<void()> release_;
};

}  // namespace

ExchangePointer make_inner_exchange(boost::asio::io_context& loop,
                                    std::function<void(std::string_view)> on_line,
                                    std::function<void(std::optional<HttpResponse>)> on_end) {
    return std::make_shared<InnerExchange>(loop, std::move(on_line), std::move(on_end));
}

}  // namespace emberline
