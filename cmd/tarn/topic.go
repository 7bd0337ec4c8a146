package main

import (
	"context"
	"fmt"
	"os"

	"github.com/tarnhq/tarn/internal/cli/client"
)

type topicCmd struct {
	kafkaFlags
	Create   topicCreateCmd   `cmd:"" help:"Create a topic."`
	List     topicListCmd     `cmd:"" default:"withargs" aliases:"ls" help:"List the topics."`
	Describe topicDescribeCmd `cmd:"" help:"Show a topic's settings and offsets."`
	Alter    topicAlterCmd    `cmd:"" help:"Change a topic's settings, or add partitions."`
	Delete   topicDeleteCmd   `cmd:"" help:"Delete a topic, with its events and its table. It asks first."`
	Undelete topicUndeleteCmd `cmd:"" help:"Bring a deleted topic back, during the grace period."`
	Deleted  topicDeletedCmd  `cmd:"" help:"List the deleted topics that can be brought back."`
	Purge    topicPurgeCmd    `cmd:"" help:"Give a deleted topic up before its grace period is over."`
}

// ProvideBrokers is how kong gives the subcommands their client.Brokers.
func (c *topicCmd) ProvideBrokers() (client.Brokers, error) { return c.brokers() }

// ProvideDeletedTopics is the same for client.DeletedTopics.
func (c *topicCmd) ProvideDeletedTopics(ctx context.Context) (client.DeletedTopics, error) {
	routes, err := c.routes(ctx)
	return client.DeletedTopics{Routes: routes}, err
}

type topicCreateCmd struct {
	Topic      string            `arg:"" help:"Name of the topic."`
	Partitions int32             `short:"p" default:"1" help:"Number of partitions."`
	Config     map[string]string `short:"c" placeholder:"NAME=VALUE" help:"A setting, such as retention.ms=3600000. May be repeated."`
}

func (c *topicCreateCmd) Run(ctx context.Context, brokers client.Brokers) error {
	if err := brokers.CreateTopic(ctx, c.Topic, c.Partitions, c.Config); err != nil {
		return err
	}
	_, err := fmt.Println("created", c.Topic)
	return err
}

// The flags of topicAlterCmd have no variables, since a stray one would change the topic.
type topicAlterCmd struct {
	Topic      string            `arg:"" help:"Name of the topic."`
	Partitions *int32            `env:"-" short:"p" placeholder:"N" help:"Raise the number of partitions to this."`
	Config     map[string]string `env:"-" short:"c" placeholder:"NAME=VALUE" help:"A setting, such as retention.ms=7d. May be repeated."`
	Unset      []string          `env:"-" placeholder:"NAME" help:"Settings to put back to their defaults."`
}

func (c *topicAlterCmd) Run(ctx context.Context, brokers client.Brokers) error {
	return brokers.AlterTopic(ctx, os.Stdout, client.Alteration{Topic: c.Topic, Set: c.Config, Unset: c.Unset, Partitions: c.Partitions})
}

type topicListCmd struct{ formatFlag }

func (c *topicListCmd) Run(ctx context.Context, brokers client.Brokers) error {
	return brokers.ListTopics(ctx, c.printer())
}

type topicDescribeCmd struct {
	Topic string `arg:"" help:"Name of the topic."`
	formatFlag
}

func (c *topicDescribeCmd) Run(ctx context.Context, brokers client.Brokers) error {
	return brokers.DescribeTopic(ctx, c.printer(), c.Topic)
}
